//! What unlinked files count for, and how much of that may be freed at once.

use std::collections::{BTreeMap, BTreeSet};

use shoal_namespace::Charge;
use shoal_proto::map::Fences;
use shoal_proto::quota::{Account, Amount};
use shoal_proto::{FileId, HashMap, HashSet, SessionId};

/// It decides only whether a change that does not fit waits or is refused. No limit rests on it.
#[derive(Default)]
pub struct Unlinked {
    charges: HashMap<FileId, Charge>,
    /// Who has told this leader that it has one of those open.
    holders: BTreeMap<FileId, BTreeSet<SessionId>>,
    /// Those that have no holder, and their sum, by their accounts.
    unheld: BTreeMap<[Account; 3], (Amount, HashSet<FileId>)>,
    /// The accounts that have lately got more of those.
    fallen: BTreeSet<[Account; 3]>,
}

impl Unlinked {
    pub fn recharge(&mut self, file: FileId, charge: Charge) {
        self.alter(file, |this| {
            if charge.1 == Amount::ZERO {
                this.charges.remove(&file);
                this.holders.remove(&file);
            } else {
                this.charges.insert(file, charge);
            }
        });
    }

    /// False if the file is none of these.
    pub fn set_holder(&mut self, file: FileId, session: SessionId, is_open: bool) -> bool {
        let is_unlinked = self.charges.contains_key(&file);
        if is_unlinked {
            self.alter(file, |this| {
                let holders = this.holders.entry(file).or_default();
                if is_open {
                    holders.insert(session);
                } else if holders.iter().all(|it| *it == session) {
                    this.holders.remove(&file);
                } else {
                    holders.remove(&session);
                }
            });
        }
        is_unlinked
    }

    pub fn is_held(&self, file: FileId) -> bool {
        self.holders.contains_key(&file)
    }

    pub fn forget_ended(&mut self, fences: &Fences) {
        let all = self.holders.iter().flat_map(|(file, all)| all.iter().map(|it| (*file, *it)));
        for (file, session) in Vec::from_iter(all.filter(|(_, it)| fences.has_ended(*it))) {
            self.set_holder(file, session, false);
        }
    }

    pub fn take_fallen(&mut self) -> BTreeSet<[Account; 3]> {
        std::mem::take(&mut self.fallen)
    }

    pub fn unheld_charges(&self) -> impl Iterator<Item = Charge> {
        self.unheld.iter().map(|(accounts, (sum, _))| Charge(*accounts, *sum))
    }

    /// Without the remains of directories, whose holders no census finds. Those wait out their grace.
    pub fn unheld_files(&self, wanted: impl Fn(&Account) -> bool) -> BTreeSet<FileId> {
        let owners = self.unheld.iter().filter(|(accounts, _)| accounts.iter().any(&wanted));
        let all = owners.flat_map(|(_, (_, files))| files).copied();
        all.filter(|file| self.charges[file].1.inodes > 0).collect()
    }

    /// Keeps `unheld` in step with a change to the charge or the holders of `file`.
    fn alter(&mut self, file: FileId, change: impl FnOnce(&mut Self)) {
        if let Some(Charge(accounts, amount)) = self.unheld_charge(file) {
            let (sum, files) = self.unheld.entry(accounts).or_default();
            *sum = *sum - amount;
            if files.remove(&file) && files.is_empty() {
                self.unheld.remove(&accounts);
            }
        }
        change(self);
        if let Some(Charge(accounts, amount)) = self.unheld_charge(file) {
            let (sum, files) = self.unheld.entry(accounts).or_default();
            *sum += amount;
            files.insert(file);
            self.fallen.insert(accounts);
        }
    }

    fn unheld_charge(&self, file: FileId) -> Option<Charge> {
        self.charges.get(&file).copied().filter(|_| !self.is_held(file))
    }
}
