//! Notices a panic in any task, which tokio would otherwise keep to itself.

use std::cell::RefCell;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Once;

thread_local! {
    static FIRST: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `work`, and fails with the first panic that this thread has meanwhile.
pub fn catch<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let print = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            FIRST.with_borrow_mut(|first| _ = first.get_or_insert_with(|| panic.to_string()));
            print(panic);
        }));
    });
    FIRST.take();
    let result = panic::catch_unwind(AssertUnwindSafe(work));
    FIRST.take().map_or_else(|| result.map_err(|_| String::new()), Err)
}
