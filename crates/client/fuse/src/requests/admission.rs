//! Whose requests are served.

use std::sync::Once;

use shoal_proto::Errno;

/// Serves `reply` with `call`, in which `vfs` stands for the mount, and `thread` for the one behind `request`.
macro_rules! serve {
    ($dispatcher:expr, $reply:expr, |$vfs:ident| $call:expr) => {{
        $dispatcher.serve($reply, move |$vfs| async move { $call });
        $dispatcher.affinity().after_request(None)
    }};
    ($dispatcher:expr => $caller:expr, $request:expr, $reply:expr, |$vfs:ident| $call:expr) => {{
        $dispatcher.serve_thread($crate::convert::thread($request), $reply, move |$vfs| async move { $call });
        $dispatcher.affinity().after_request($caller)
    }};
    ($dispatcher:expr, $request:expr, $reply:expr, |$vfs:ident, $thread:ident| $call:expr) => {{
        let $thread = $crate::convert::thread($request);
        serve!($dispatcher => Some($thread.id), $request, $reply, |$vfs| {
            $crate::requests::admission::admit($thread.id)?;
            $call
        })
    }};
}
pub(super) use serve;

/// Refuses a thread outside the daemon's namespace of process ids, of which nothing can be known. Such a thread may
/// still do what mounting, binding and unmounting take: look at the root, `statfs`, sync and close.
pub fn admit(thread: u32) -> Result<(), Errno> {
    static WARNING: Once = Once::new();
    if thread != 0 {
        return Ok(());
    }
    WARNING.call_once(|| {
        tracing::error!(
            "programs outside this daemon's container get EACCES, and loop devices EIO; to serve them, give the container the \
             host's process ids (`--pid=host`, `hostPID: true`)"
        );
    });
    Err(Errno::Denied)
}
