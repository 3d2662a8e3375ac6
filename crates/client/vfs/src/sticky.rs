//! Linux's `fs.protected_regular`. The kernel takes what a create has opened for new, and so leaves that rule out.

use shoal_proto::Access;

/// Whether the `setting` guards the files in `dir`.
pub fn is_guarded(setting: impl FnOnce() -> u8, dir: &Access) -> bool {
    let writers = || [0, 0o002, 0o022][usize::from(setting().min(2))];
    u32::from(dir.mode) & libc::S_ISVTX != 0 && dir.mode & writers() != 0
}

/// Whether `user` may open an old file of this `owner` with `O_CREAT`, in a `dir` that is guarded.
pub fn may_open(dir: &Access, owner: u32, user: u32) -> bool {
    [dir.uid, user].contains(&owner)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_strangers_file_is_refused_and_only_in_a_sticky_directory_that_others_may_write() {
        let guarded = |setting| {
            [0o1777, 0o1770, 0o1700, 0o777].map(|it| is_guarded(|| setting, &Access::new(1, 1, it)))
        };
        assert_eq!(guarded(0), [false; 4]);
        assert_eq!(guarded(1), [true, false, false, false]);
        assert_eq!(guarded(2), [true, true, false, false]);
        let dir = Access::new(1, 1, 0o1777);
        assert_eq!([1, 2, 3].map(|owner| may_open(&dir, owner, 2)), [true, true, false]);
    }
}
