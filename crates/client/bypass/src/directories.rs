//! The directories in which a thread has lately opened files.
//!
//! The kernel's walk costs two messages for each component, so a thread that opens many files keeps
//! their directories open. That also keeps the mount busy, which is why one that opens few does not.

use crate::hidden::Hidden;
use crate::places::Place;

/// From this open on, a thread holds so many [`Directories`].
const MANY_OPENS: u64 = 32;
const MOST_HELD: usize = 4;

#[derive(Default)]
pub struct Directories {
    opens: u64,
    /// With the mount and the path that led to each, most recently used last. An open goes by that mount's flags.
    held: Vec<(u64, Vec<u8>, Hidden)>,
}

impl Directories {
    /// The daemon has found `dir` at `lead`. Runs `call` in it, if it is held or is still there.
    pub fn within<T>(
        &mut self,
        (from, lead): (&Place, &[u8]),
        dir: u64,
        call: impl FnOnce(&Hidden) -> T,
    ) -> Option<T> {
        self.opens += 1;
        let Place { start, .. } = from;
        let (mount, dir) = (start.stx_mnt_id, (start.stx_dev_major, start.stx_dev_minor, dir));
        let known = self.held.iter().position(|(by, path, _)| *by == mount && path == lead);
        let known = known.map(|at| self.held.remove(at).2);
        let is_right = |held: &Hidden| held.identity == dir && held.is_ours();
        let held =
            known.filter(is_right).or_else(|| Hidden::directory(from.at, lead).filter(is_right))?;
        let result = call(&held);
        if self.held.len() == MOST_HELD {
            self.held.remove(0);
        }
        if self.opens >= MANY_OPENS && held.is_spare() {
            self.held.push((mount, lead.into(), held));
        }
        Some(result)
    }

    pub fn descriptors(&self) -> impl Iterator<Item = &Hidden> {
        self.held.iter().map(|(.., held)| held)
    }
}
