//! Adds up where the requests of all this server's shards have waited.

use std::sync::Arc;

use metrics::{counter, gauge};
use parking_lot::Mutex;
use shoal_proto::load::{CreditLevel, Delays, ServerLoad, WaitKind};
use shoal_relay::Relay;

/// Clones share their totals.
#[derive(Clone, Default)]
pub struct Meter(Arc<Mutex<Delays>>);

impl Meter {
    pub fn add(&self, delays: &Delays) {
        *self.0.lock() += delays;
    }

    pub fn read(&self, relay: &Relay) -> ServerLoad {
        let (mut delays, (credit, waited)) = (self.0.lock().clone(), relay.credit());
        delays[WaitKind::Credit] = waited;
        ServerLoad { delays, credit }
    }

    /// Brings the process's metrics up to date.
    pub fn export(&self, relay: &Relay) {
        let ServerLoad { delays, credit: CreditLevel { window, granted, wanted } } =
            self.read(relay);
        for stage in WaitKind::ALL {
            let (labels, delay) = ([("stage", stage.name())], delays[stage]);
            counter!("shoal_waits_total", &labels).absolute(delay.count);
            counter!("shoal_wait_microseconds_total", &labels).absolute(delay.micros);
        }
        counter!("shoal_recalls_total").absolute(delays.recalls);
        for (state, bytes) in [("window", window), ("granted", granted), ("wanted", wanted)] {
            gauge!("shoal_credit_bytes", "state" => state).set(bytes as f64);
        }
    }
}
