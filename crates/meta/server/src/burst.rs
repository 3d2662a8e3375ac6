//! Tells whether a burst is under way, by the requests that wait. No I/O, and no clock.

use std::time::Duration;

use shoal_proto::Time;

/// A burst outlasts a pause of this long, such as that between its creates and its data.
const LULL: Duration = Duration::from_millis(500);
/// A longer one is the server's usual load, or waits for a shard that is down. It puts nothing off.
const LONGEST: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Burst {
    began: Time,
    ends: Time,
}

impl Burst {
    /// Takes in whether many requests wait, and says whether a burst is under way.
    pub fn note(&mut self, now: Time, do_many_wait: bool) -> bool {
        if do_many_wait {
            if now >= self.ends {
                self.began = now;
            }
            self.ends = now + LULL;
        }
        now < self.ends.min(self.began + LONGEST)
    }
}

#[test]
fn a_burst_lasts_while_requests_wait_and_over_a_pause_but_not_for_ever() {
    let (mut burst, mut now) = (Burst::default(), Time::default());
    let mut tenths_in_burst = |(tenths, waiting)| {
        let is_on = |_: &u32| {
            now = now + Duration::from_millis(100);
            burst.note(now, waiting > 0)
        };
        (0..tenths).filter(is_on).count()
    };
    let load = [(50, 0), (50, 32), (3, 0), (10, 500), (10, 0), (900, 500), (10, 0), (10, 500)];
    assert_eq!(load.map(&mut tenths_in_burst), [0, 50, 3, 10, 4, 200, 0, 10]);
}
