//! What became of this machine's cores. A virtual machine's host can withhold them.

use std::io;

use procfs::{CpuTime, CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};

/// Shares of all of a machine's cores over some stretch. The rest was idle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cores {
    /// By any process, or the kernel.
    pub busy: f64,
    /// Withheld by the host.
    pub stolen: f64,
}

/// The kernel's counts since it started.
#[derive(Clone, Copy)]
pub(crate) struct Ticks {
    busy: u64,
    stolen: u64,
    idle: u64,
}

impl Ticks {
    pub fn now() -> io::Result<Self> {
        let CpuTime { user, nice, system, idle, iowait, irq, softirq, steal, .. } =
            KernelStats::current().map_err(io::Error::other)?.total;
        let busy = user + nice + system + irq.unwrap_or(0) + softirq.unwrap_or(0);
        Ok(Self { busy, stolen: steal.unwrap_or(0), idle: idle + iowait.unwrap_or(0) })
    }

    pub fn until(self, later: Self) -> Cores {
        let [busy, stolen, idle] =
            [(later.busy, self.busy), (later.stolen, self.stolen), (later.idle, self.idle)]
                .map(|(after, before)| after.saturating_sub(before) as f64);
        let all = (busy + stolen + idle).max(1.0);
        Cores { busy: busy / all, stolen: stolen / all }
    }
}

#[test]
fn stolen_time_is_a_share_of_all_cores_in_the_stretch_alone() {
    let before = Ticks { busy: 7000, stolen: 9000, idle: 100 };
    let after = Ticks { busy: 7100, stolen: 9200, idle: 200 };
    assert_eq!(before.until(after), Cores { busy: 0.25, stolen: 0.5 });
    assert_eq!(before.until(before), Cores::default());
}
