//! Repairs beside jobs that keep changing the damaged inodes.

use shoal_fsck::Error;

use super::*;

fn both_paths(place: usize) -> [String; 2] {
    [format!("/{place}/old"), format!("/{}/new", (place + 1) % PLACES)]
}

/// Moves a directory from each place into the next, and takes half of the shards back. Returns them by place.
fn undo_half_of_some_moves(cluster: &mut Cluster) -> Vec<FileId> {
    let folder = tempfile::tempdir().unwrap();
    cluster.world.run_for(15_000);
    let make = async |client: &Client, _: &Operator| {
        let (root, mut dirs) = (Caller::root(), Vec::new());
        for place in 0..PLACES {
            client.paths(&root).mkdir(format!("/{place}"), 0o755).await.unwrap();
            dirs.push(client.paths(&root).mkdir(&both_paths(place)[0], 0o755).await.unwrap().file);
        }
        dirs
    };
    let dirs = operate(cluster, make).unwrap();
    let old = back_up(cluster, &folder.path().join("old"), LIMIT);
    let rename = async |client: &Client, _: &Operator| {
        for [old, new] in (0..PLACES).map(both_paths) {
            client.paths(&Caller::root()).rename(old, new, RenameMode::Replace).await.unwrap();
        }
    };
    operate(cluster, rename).unwrap();
    let backups = [old, back_up(cluster, &folder.path().join("new"), LIMIT)];
    restore(cluster, |group| &backups[group.0 as usize % 2]);
    cluster.world.run_for(15_000);
    dirs
}

/// Those of `dirs` that have so many of their two names.
async fn with_names(client: &Client, dirs: &[FileId], count: usize) -> Vec<FileId> {
    let (root, mut found) = (Caller::root(), Vec::new());
    for (place, &dir) in dirs.iter().enumerate() {
        let stats = both_paths(place).map(|path| client.paths(&root).stat(path));
        let names = futures_util::future::join_all(stats).await.iter().flatten().count();
        found.extend((names == count).then_some(dir));
    }
    found
}

async fn repair_beside_changes_of(
    client: &Client,
    operator: &Operator,
    busy: &[FileId],
) -> Result<Findings, Error> {
    let job = async {
        for &dir in busy.iter().cycle() {
            let set = SetAttr { mode: Some(0o755), ..SetAttr::default() };
            client.set_attr(&Caller::root(), dir, set).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
    };
    let repairs = &mut Repairs::default();
    tokio::select! {
        biased;
        () = job => panic!("no rename was undone in this way"),
        outcome = shoal_fsck::repair(client, operator, Options::default(), repairs) => outcome,
    }
}

#[test]
fn a_repair_removes_the_second_name_of_a_busy_directory() {
    tell_at_level_5(0..2, |cluster| {
        let dirs = undo_half_of_some_moves(cluster);
        let work = async move |client: &Client, operator: &Operator| {
            let busy = with_names(client, &dirs, 2).await;
            assert!(repair_beside_changes_of(client, operator, &busy).await.unwrap().is_sound());
            assert_eq!(with_names(client, &dirs, 2).await, []);
            let named = with_names(client, &dirs, 1).await;
            assert!(busy.iter().all(|dir| named.contains(dir)));
        };
        operate(cluster, work).unwrap();
    });
}

#[test]
fn a_repair_fails_while_a_directory_without_a_name_is_too_busy_to_be_adopted() {
    tell_at_level_5(0..2, |cluster| {
        let dirs = undo_half_of_some_moves(cluster);
        let work = async move |client: &Client, operator: &Operator| {
            let busy = with_names(client, &dirs, 0).await;
            let outcome = repair_beside_changes_of(client, operator, &busy).await;
            assert!(matches!(outcome, Err(Error::Restless(dir)) if busy.contains(&dir)));
            BTreeSet::from_iter(busy)
        };
        let nameless = operate(cluster, work).unwrap();
        assert_eq!(repair(cluster).unwrap().1.lost_and_found, nameless);
    });
}

#[test]
fn no_repair_succeeds_while_renames_hide_a_second_name() {
    tell_at_level_5(0..2, |cluster| {
        let dirs = undo_half_of_some_moves(cluster);
        let work = async move |client: &Client, operator: &Operator| {
            let (root, busy) = (Caller::root(), with_names(client, &dirs, 2).await[0]);
            let paths = client.paths(&root);
            let [old, mut new] = both_paths(dirs.iter().position(|it| *it == busy).unwrap());
            let job = async {
                for round in 0.. {
                    let next = format!("/{}/moved{round}", round % PLACES);
                    paths.rename(&new, &next, RenameMode::Replace).await.unwrap();
                    new = next;
                }
            };
            let repairs = &mut Repairs::default();
            let outcome = tokio::select! {
                biased;
                () = job => unreachable!(),
                outcome = shoal_fsck::repair(client, operator, Options::default(), repairs) => outcome,
            };
            match outcome {
                Ok(_) => assert!(paths.stat(&old).await.is_err()),
                Err(error) => {
                    assert!(matches!(error, Error::Restless(it) if it == busy), "{error}")
                }
            }
        };
        operate(cluster, work).unwrap();
        repair(cluster).unwrap();
    });
}
