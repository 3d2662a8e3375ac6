//! The requests that a signal ends: those that wait for a lock. Any other ends early only if its thread is killed,
//! which the `vfs` finds out by itself.

use std::sync::Arc;

use fuser::RequestId;
use parking_lot::Mutex;
use shoal_proto::HashMap;
use tokio::sync::oneshot;

/// Dropping a sender interrupts its request.
#[derive(Clone, Default)]
pub struct Interrupts(Arc<Mutex<HashMap<RequestId, oneshot::Sender<()>>>>);

/// Takes its request off the list when it is dropped.
struct Listing(Interrupts, RequestId);

impl Interrupts {
    /// The future is ready once the request is interrupted.
    pub fn listen(&self, request: RequestId) -> impl Future<Output = ()> + use<> {
        let ((interrupt, interrupted), listing) =
            (oneshot::channel(), Listing(self.clone(), request));
        self.0.lock().insert(request, interrupt);
        async move {
            let _until_then = listing;
            interrupted.await.unwrap_or(());
        }
    }

    pub fn interrupt(&self, request: RequestId) {
        self.0.lock().remove(&request);
    }
}

impl Drop for Listing {
    fn drop(&mut self) {
        self.0.interrupt(self.1);
    }
}
