//! Lets callers with the same question share one request, without anyone getting an old answer.

use std::hash::Hash;

use parking_lot::Mutex;
use shoal_proto::HashMap;
use tokio::sync::oneshot;

/// The requests that are under way, by what they ask.
pub struct SingleFlight<K, V>(Mutex<HashMap<K, Flight<V>>>);

struct Flight<V> {
    has_departed: bool,
    passengers: Vec<oneshot::Sender<V>>,
}

pub enum Seat<'a, K: Hash + Eq, V> {
    /// Nobody is asking, so this caller must.
    Pilot(Pilot<'a, K, V>),
    /// `answer` fails if the pilot is cancelled.
    Passenger { answer: oneshot::Receiver<V>, is_late: bool },
}

/// Ends the flight when dropped.
pub struct Pilot<'a, K: Hash + Eq, V> {
    flights: &'a SingleFlight<K, V>,
    key: Option<K>,
}

impl<K, V> Default for SingleFlight<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Hash + Eq + Clone, V: Clone> SingleFlight<K, V> {
    pub fn board(&self, key: &K) -> Seat<'_, K, V> {
        let mut flights = self.0.lock();
        if let Some(flight) = flights.get_mut(key) {
            let (passenger, answer) = oneshot::channel();
            flight.passengers.push(passenger);
            return Seat::Passenger { answer, is_late: flight.has_departed };
        }
        flights.insert(key.clone(), Flight { has_departed: false, passengers: Vec::new() });
        Seat::Pilot(Pilot { flights: self, key: Some(key.clone()) })
    }

    /// How many wait for this request, if it is under way.
    pub fn passengers(&self, key: &K) -> Option<usize> {
        Some(self.0.lock().get(key)?.passengers.len())
    }

    /// The result of `ask`, or of somebody else's that was sent after this call began.
    ///
    /// An answer to a request that had already left may be older than a change that was
    /// acknowledged before we began. So a late caller waits for it only in the hope that it brings
    /// a lock, which `cached` then finds. Failing that it takes the next flight, and never a third.
    /// A flight leaves when its pilot's `boarding` is over.
    pub async fn share(
        &self,
        key: K,
        cached: impl Fn() -> Option<V>,
        boarding: impl Future<Output = ()>,
        ask: impl Future<Output = V>,
    ) -> V {
        let mut has_waited = false;
        let pilot = loop {
            match self.board(&key) {
                Seat::Pilot(pilot) => break pilot,
                Seat::Passenger { answer, is_late } => match answer.await {
                    Ok(answer) if has_waited || !is_late => return answer,
                    _ => has_waited = true,
                },
            }
            if let Some(answer) = cached() {
                return answer;
            }
        };
        boarding.await;
        self.0.lock().get_mut(&key).expect("only its pilot ends a flight").has_departed = true;
        let answer = ask.await;
        pilot.land(&answer);
        answer
    }
}

impl<K: Hash + Eq, V> Pilot<'_, K, V> {
    pub fn land(mut self, answer: &V)
    where
        V: Clone,
    {
        for passenger in self.end() {
            let _cancelled = passenger.send(answer.clone());
        }
    }

    fn end(&mut self) -> Vec<oneshot::Sender<V>> {
        let flight = self.key.take().and_then(|key| self.flights.0.lock().remove(&key));
        flight.map_or_else(Vec::new, |flight| flight.passengers)
    }
}

impl<K: Hash + Eq, V> Drop for Pilot<'_, K, V> {
    fn drop(&mut self) {
        self.end();
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use futures_util::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Starts after `delay_ms`, and returns the number of the request that answered it. Each
    /// takes 100 ms and brings no lock.
    async fn ask_after(flights: &SingleFlight<(), u32>, sent: &Cell<u32>, delay_ms: u64) -> u32 {
        sleep(Duration::from_millis(delay_ms)).await;
        let request = async {
            sent.set(sent.get() + 1);
            let number = sent.get();
            sleep(Duration::from_millis(100)).await;
            number
        };
        flights.share((), || None, tokio::task::yield_now(), request).await
    }

    #[tokio::test(start_paused = true)]
    async fn those_who_come_after_the_request_has_left_share_the_next() {
        let (flights, sent) = (SingleFlight::default(), Cell::new(0));
        let callers = [5, 5, 5, 10, 50, 90].map(|delay| ask_after(&flights, &sent, delay));
        assert_eq!(join_all(callers).await, [1, 1, 1, 2, 2, 2]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_cancelled_pilot_strands_nobody() {
        let (flights, sent) = (SingleFlight::default(), Cell::new(0));
        let pilot = timeout(Duration::from_millis(50), ask_after(&flights, &sent, 5));
        let (pilot, passenger) = tokio::join!(pilot, ask_after(&flights, &sent, 10));
        assert!(pilot.is_err());
        assert_eq!(passenger, 2);
    }
}
