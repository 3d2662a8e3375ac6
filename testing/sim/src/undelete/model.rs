//! Holds undelete against a model, over random calls across projects and shards, while servers fail, join and fill.

use std::collections::BTreeMap;
use std::time::Duration;

use fastrand::Rng;
use shoal_client::{Budget, Client};
use shoal_proto::map::Role;
use shoal_proto::meta::{NewNode, RenameMode, SetAttr};
use shoal_proto::{Caller, Errno, FileId, Kind};

use super::{DAY, be_refused, fill_disks, undelete};
use crate::user::{tell_of, users};

const KEEPING: u32 = 7;
const NAMES: [&str; 3] = ["a", "b", "c"];
const STEPS: usize = 400;

#[derive(Clone, Copy)]
struct File {
    id: FileId,
    project: u32,
}

/// It is named for its number, so that no two ever share a name.
#[derive(Default)]
struct Directory {
    parent: usize,
    project: u32,
    is_removed: bool,
    files: BTreeMap<&'static str, File>,
    /// The latest last.
    kept: BTreeMap<&'static str, Vec<File>>,
}

/// The root comes first.
struct Model(Vec<Directory>);

impl Model {
    fn path(&self, dir: usize) -> String {
        if dir == 0 { String::new() } else { format!("{}/{dir}", self.path(self.0[dir].parent)) }
    }

    fn children(&self, dir: usize) -> Vec<usize> {
        (1..self.0.len()).filter(|it| self.0[*it].parent == dir).collect()
    }

    fn live(&self) -> Vec<usize> {
        (0..self.0.len()).filter(|it| !self.0[*it].is_removed).collect()
    }

    fn unlink(&mut self, dir: usize, name: &'static str) {
        let dir = &mut self.0[dir];
        let kept = dir.files.remove(name).filter(|it| [it.project, dir.project].contains(&KEEPING));
        dir.kept.entry(name).or_default().extend(kept);
    }

    fn make_way(&mut self, dir: usize) {
        if std::mem::take(&mut self.0[dir].is_removed) {
            self.make_way(self.0[dir].parent);
        }
    }

    fn restore_file(&mut self, dir: usize, name: &'static str) {
        let Directory { files, kept, .. } = &mut self.0[dir];
        if !files.contains_key(name)
            && let Some(file) = kept.entry(name).or_default().pop()
        {
            files.insert(name, file);
            self.make_way(dir);
        }
    }

    fn restore_tree(&mut self, dir: usize) {
        if [dir, self.0[dir].parent].iter().any(|it| self.0[*it].project == KEEPING) {
            self.make_way(dir);
        }
        NAMES.into_iter().for_each(|name| self.restore_file(dir, name));
        self.children(dir).into_iter().for_each(|child| self.restore_tree(child));
    }

    async fn compare(&self, client: &Client) {
        let root = &Caller::root();
        for dir in self.live() {
            let path = self.path(dir) + "/";
            let id = client.paths(root).directory(&path).await.expect(&path);
            let mut listing = client.list(root, id, false).await.unwrap();
            let mut found = BTreeMap::new();
            while let Some(it) = listing.next().await.unwrap() {
                let file = (it.entry.kind != Kind::Directory).then_some(it.entry.file);
                found.insert(it.name.to_string(), file);
            }
            let files = self.0[dir].files.iter().map(|(name, it)| (name.to_string(), Some(it.id)));
            let dirs = self.children(dir).into_iter().filter(|it| !self.0[*it].is_removed);
            let expected = BTreeMap::from_iter(files.chain(dirs.map(|it| (it.to_string(), None))));
            assert_eq!(found, expected, "in {path}");
        }
    }

    async fn remove_tree(&mut self, client: &Client, top: usize) {
        let (root, mut dirs) = (&Caller::root(), self.live());
        let prefix = self.path(top) + "/";
        dirs.retain(|it| (self.path(*it) + "/").starts_with(&prefix));
        dirs.sort_by_key(|it| std::cmp::Reverse(self.path(*it).len()));
        for dir in dirs {
            for name in Vec::from_iter(self.0[dir].files.keys().copied()) {
                client.paths(root).unlink(format!("{}/{name}", self.path(dir))).await.unwrap();
                self.unlink(dir, name);
            }
            client.paths(root).rmdir(self.path(dir)).await.unwrap();
            self.0[dir].is_removed = true;
        }
    }

    async fn step(&mut self, client: &Client, rng: &mut Rng) {
        let (root, live) = (&Caller::root(), self.live());
        let paths = || client.paths(root);
        let [(dir, name), (to_dir, to_name)] =
            [(); 2].map(|()| (live[rng.usize(..live.len())], NAMES[rng.usize(..NAMES.len())]));
        let [path, to] =
            [(dir, name), (to_dir, to_name)].map(|it| format!("{}/{}", self.path(it.0), it.1));
        let (file, rival) =
            (self.0[dir].files.get(name).copied(), self.0[to_dir].files.get(to_name));
        let may_enter = |project| [0, project].contains(&self.0[to_dir].project);
        match (rng.u32(..20), file) {
            (0..2, _) => {
                let path = format!("{}/{}", self.path(dir), self.0.len());
                let project = if rng.u32(..3) == 0 { KEEPING } else { self.0[dir].project };
                paths().mkdir(&path, 0o755).await.unwrap();
                let set = SetAttr { project: Some(project), ..SetAttr::default() };
                paths().set_attr(&path, set).await.unwrap();
                self.0.push(Directory { parent: dir, project, ..Directory::default() });
            }
            (2, _) if dir != 0 => self.remove_tree(client, dir).await,
            (3, _) if dir != 0 && may_enter(self.0[dir].project) => {
                let to = format!("{}/{dir}", self.path(to_dir));
                match paths().rename(self.path(dir), to, RenameMode::Replace).await {
                    Ok(()) => self.0[dir].parent = to_dir,
                    Err(errno) => assert_eq!(errno, Errno::Invalid),
                }
            }
            (4, _) if dir != 0 => {
                let set = SetAttr { mode: Some(0o700 | rng.u16(..0o100)), ..SetAttr::default() };
                paths().set_attr(self.path(dir), set).await.unwrap();
                let id = paths().directory(self.path(dir)).await.unwrap();
                let _unless_split = client.split(root, id, 0).await;
            }
            (5..7, _) => {
                let dir = rng.usize(..self.0.len());
                let path = if rng.bool() {
                    self.restore_tree(dir);
                    self.path(dir)
                } else {
                    self.restore_file(dir, name);
                    format!("{}/{name}", self.path(dir))
                };
                self.undelete(client, &path).await;
            }
            (7, _) => tokio::time::sleep(Duration::from_secs(rng.u64(..12))).await,
            (8..12, Some(file)) if may_enter(file.project) && rival.is_none() => {
                paths().link(&path, &to).await.unwrap();
                self.0[to_dir].files.insert(to_name, file);
            }
            (8..16, Some(file))
                if may_enter(file.project) && rival.is_none_or(|it| it.id != file.id) =>
            {
                paths().rename(&path, &to, RenameMode::Replace).await.unwrap();
                self.0[dir].files.remove(name);
                self.unlink(to_dir, to_name);
                self.0[to_dir].files.insert(to_name, file);
            }
            (_, Some(_)) => {
                paths().unlink(&path).await.unwrap();
                self.unlink(dir, name);
            }
            (_, None) => {
                let id = paths().make(&path, NewNode::new(Kind::File, 0o644)).await.unwrap().file;
                let project = self.0[dir].project;
                self.0[dir].files.insert(name, File { id, project });
            }
        }
    }

    /// The model has done the same already.
    async fn undelete(&self, client: &Client, path: &str) {
        for (path, result) in undelete(client, &Caller::root(), path, Budget::unlimited()).await {
            assert!(matches!(result, Ok(()) | Err(Errno::Exists)), "{path}: {result:?}");
        }
        self.compare(client).await;
    }
}

#[test]
fn undelete_brings_back_what_a_model_does() {
    let seed = std::cell::Cell::new(0);
    tell_of(1..7, |cluster| {
        cluster.world.run_for(15_000);
        let ([user, writer], mut rng) =
            (users(cluster), Rng::with_seed(seed.replace(seed.get() + 1)));
        let mut faults = rng.fork();
        let done = user.begin(async move |client: &Client| {
            client.set_retention(&Caller::root(), KEEPING, DAY).await.unwrap();
            let mut model = Model(vec![Directory::default()]);
            for _ in 0..STEPS {
                model.step(client, &mut rng).await;
            }
            for top in model.children(0) {
                model.remove_tree(client, top).await;
            }
            tokio::time::sleep(Duration::from_millis(super::COLLECTION_MS)).await;
            model.restore_tree(0);
            model.undelete(client, "").await;
        });
        let mut _refused = None;
        for turn in 0..200 {
            if cluster.world.run_until(faults.u64(2000..8000), || !done.is_empty()) {
                assert!(turn > 10, "the calls have ended before the faults");
                return;
            }
            match turn {
                3 => cluster.add_server(Role::Meta),
                // No file of the model takes room there.
                6 => {
                    fill_disks(cluster);
                    _refused = Some(writer.begin(be_refused));
                }
                _ => {
                    let server = faults.choice(cluster.hosts_of(Some(Role::Meta))).unwrap();
                    cluster.kill(server);
                    cluster.world.run_for(3000);
                    cluster.start(server);
                }
            }
        }
        panic!("the calls have stalled");
    });
}
