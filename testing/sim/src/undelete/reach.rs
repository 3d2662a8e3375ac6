//! What a project keeps stays within reach, and what does not come back is named.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use shoal_client::{Budget, Client};
use shoal_proto::map::Role;
use shoal_proto::meta::{NewNode, RenameMode, SetAttr, Table};
use shoal_proto::{Caller, Errno, FileId, Kind};

use super::{COLLECTION_MS, DAY, count_rows, outcomes_in_full, undelete};
use crate::user::{tell_of, users};

const PROJECT: u32 = 17;

/// Tells `story` with `/home/ocean` as the top of the only project that keeps deleted files.
fn tell(story: impl AsyncFn(&Client, &Caller) + Copy + 'static) {
    tell_with_clocks_apart(0, story)
}

/// Each metadata server's wall clock is so many `seconds` ahead of the last one's.
fn tell_with_clocks_apart(seconds: i64, story: impl AsyncFn(&Client, &Caller) + Copy + 'static) {
    tell_of(1..2, |cluster| {
        for (number, host) in (0..).zip(cluster.hosts_of(Some(Role::Meta))) {
            cluster.world.step_wall_clock(host, number * seconds);
        }
        cluster.world.run_for(15_000);
        let [user] = users(cluster);
        let done = user.begin(async move |client: &Client| {
            let root = &Caller::root();
            client.set_retention(root, PROJECT, DAY).await.unwrap();
            for dir in ["/home", "/home/ocean"] {
                make(client, root, dir, Kind::Directory).await;
            }
            let set = SetAttr { project: Some(PROJECT), ..SetAttr::default() };
            client.paths(root).set_attr("/home/ocean", set).await.unwrap();
            story(client, root).await;
        });
        assert!(cluster.world.run_until(900_000, || !done.is_empty()));
    });
}

async fn make(client: &Client, caller: &Caller, path: &str, kind: Kind) -> FileId {
    client.paths(caller).make(path, NewNode::new(kind, 0o777)).await.unwrap().file
}

/// Makes a file, and unlinks it.
async fn discard(client: &Client, caller: &Caller, path: &str) -> FileId {
    let file = make(client, caller, path, Kind::File).await;
    client.paths(caller).unlink(path).await.unwrap();
    file
}

async fn file_at(client: &Client, path: &str) -> Result<FileId, Errno> {
    Ok(client.paths(&Caller::root()).resolve(path).await?.file)
}

async fn outcomes(client: &Client, caller: &Caller, path: &str) -> Vec<String> {
    let all = undelete(client, caller, path, Budget::unlimited()).await;
    all.into_iter().map(|(path, result)| format!("{path} {result:?}")).collect()
}

async fn outlast_grace() {
    tokio::time::sleep(Duration::from_millis(COLLECTION_MS)).await;
}

#[test]
fn a_project_comes_back_with_the_directories_above_it_and_no_others() {
    tell(async |client, root| {
        let file = discard(client, root, "/home/ocean/result").await;
        make(client, root, "/home/other", Kind::Directory).await;
        discard(client, root, "/home/other/scratch").await;
        for dir in ["/home/ocean", "/home/other", "/home"] {
            client.paths(root).rmdir(dir).await.unwrap();
        }
        outlast_grace().await;
        let restored = ["home Ok(())", "home/ocean Ok(())", "home/ocean/result Ok(())"];
        assert_eq!(outcomes(client, root, "").await, restored);
        assert_eq!(file_at(client, "/home/ocean/result").await, Ok(file));
        assert_eq!(client.paths(root).stat("/home/ocean").await.unwrap().access.project, PROJECT);
    });
}

#[test]
fn a_kept_name_keeps_its_file_whichever_name_goes_last_and_no_longer() {
    tell(async |client, root| {
        let (path, paths) = ("/home/ocean/result", || client.paths(root));
        discard(client, root, path).await;
        let file = make(client, root, path, Kind::File).await;
        paths().link(path, "/staged").await.unwrap();
        paths().unlink(path).await.unwrap();
        let set = SetAttr { project: Some(0), ..SetAttr::default() };
        paths().set_attr("/staged", set).await.unwrap();
        paths().unlink("/staged").await.unwrap();
        outlast_grace().await;
        assert_eq!(outcomes(client, root, "").await, ["home/ocean/result Ok(())"]);
        assert_eq!(file_at(client, path).await, Ok(file));

        paths().unlink(path).await.unwrap();
        client.set_retention(root, PROJECT, Duration::ZERO).await.unwrap();
        outlast_grace().await;
        assert_eq!(count_rows(client, Table::Inodes).await, 3, "only the directories are left");
    });
}

#[test]
fn the_rest_of_a_restored_directory_follows_it_through_a_move_a_chmod_and_a_second_removal() {
    tell(async |client, root| {
        let paths = || client.paths(root);
        make(client, root, "/home/ocean/run", Kind::Directory).await;
        discard(client, root, "/home/ocean/run/urgent").await;
        let rest = discard(client, root, "/home/ocean/run/rest").await;
        paths().rmdir("/home/ocean/run").await.unwrap();
        assert_eq!(outcomes(client, root, "/home/ocean/run/urgent").await.len(), 1);

        paths().rename("/home/ocean/run", "/saved", RenameMode::Replace).await.unwrap();
        paths()
            .set_attr("/saved", SetAttr { mode: Some(0o1775), ..SetAttr::default() })
            .await
            .unwrap();
        paths().unlink("/saved/urgent").await.unwrap();
        paths().rmdir("/saved").await.unwrap();
        let restored = ["saved Ok(())", "saved/rest Ok(())", "saved/urgent Ok(())"];
        assert_eq!(outcomes(client, root, "").await, restored);
        assert_eq!(file_at(client, "/saved/rest").await, Ok(rest));
    });
}

#[test]
fn an_owner_is_told_which_directory_stands_in_the_way() {
    tell(async |client, root| {
        let [alice, bob, stranger] = [1001, 1002, 1003].map(|id| Caller::new(id, id));
        make(client, &alice, "/home/ocean/shared", Kind::Directory).await;
        discard(client, &bob, "/home/ocean/shared/thesis").await;
        client.paths(&alice).rmdir("/home/ocean/shared").await.unwrap();
        for path in ["/home", "/home/ocean/shared/thesis"] {
            assert_eq!(outcomes(client, &bob, path).await, ["home/ocean/shared Err(NotPermitted)"]);
            assert_eq!(outcomes(client, &stranger, path).await, [""; 0]);
        }
        assert_eq!(outcomes(client, &alice, "/home").await, ["home/ocean/shared Ok(())"]);

        let set_mode = async |mode| {
            let set = SetAttr { mode: Some(mode), ..SetAttr::default() };
            client.paths(root).set_attr("/home/ocean", set).await.unwrap();
        };
        set_mode(0o700).await;
        for path in ["/home", "/home/ocean/shared/thesis"] {
            assert_eq!(outcomes(client, &bob, path).await, ["home/ocean/ Err(Denied)"]);
        }
        set_mode(0o755).await;
        assert_eq!(outcomes(client, &bob, "/home").await, ["home/ocean/shared/thesis Ok(())"]);
    });
}

#[test]
fn a_tree_with_more_deletions_than_fit_in_memory_comes_back_in_one_run() {
    const FILES: usize = 5000;
    tell(async |client, root| {
        let dirs = ["/home/ocean/0", "/home/ocean/1"];
        for dir in dirs {
            make(client, root, dir, Kind::Directory).await;
        }
        let path = |number: usize| format!("{}/{number}", dirs[number % 2]);
        let discard_twice = async |number| {
            discard(client, root, &path(number)).await;
            (number, discard(client, root, &path(number)).await)
        };
        let latest: Vec<_> =
            stream::iter(0..FILES).map(discard_twice).buffered(200).collect().await;
        for dir in dirs {
            client.paths(root).rmdir(dir).await.unwrap();
        }
        let all = undelete(client, root, "", Budget::new(1 << 20)).await;
        assert!(all.len() == FILES + 2 && all.iter().all(|(_, result)| result.is_ok()));
        for (number, file) in latest.into_iter().step_by(7) {
            assert_eq!(file_at(client, &path(number)).await, Ok(file));
        }
    });
}

#[test]
fn the_latest_file_comes_back_though_an_older_directory_has_the_name_again() {
    tell(async |client, root| {
        let (run, aside, result) =
            ("/home/ocean/run", "/home/ocean/aside", "/home/ocean/run/result");
        make(client, root, run, Kind::Directory).await;
        discard(client, root, result).await;
        client.paths(root).rename(run, aside, RenameMode::Replace).await.unwrap();
        make(client, root, run, Kind::Directory).await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        let latest = discard(client, root, result).await;
        client.paths(root).rmdir(run).await.unwrap();
        client.paths(root).rename(aside, run, RenameMode::Replace).await.unwrap();
        outcomes(client, root, result).await;
        assert_eq!(file_at(client, result).await, Ok(latest));
    });
}

#[test]
fn the_latest_file_comes_back_though_two_directories_have_swapped_twice() {
    tell(async |client, root| {
        let [run, result, old, new] =
            ["run", "run/result", "old", "new"].map(|it| format!("/home/ocean/{it}"));
        let rename = async |from, to| {
            client.paths(root).rename(from, to, RenameMode::Replace).await.unwrap()
        };
        make(client, root, &run, Kind::Directory).await;
        rename(&run, &old).await;
        make(client, root, &run, Kind::Directory).await;
        discard(client, root, &result).await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        rename(&run, &new).await;
        rename(&old, &run).await;
        let latest = discard(client, root, &result).await;
        rename(&new, &run).await;
        outcomes(client, root, &result).await;
        assert_eq!(file_at(client, &result).await, Ok(latest));
    });
}

/// Makes a line of directories in `top`, and discards a file in the last. Returns the directories, and the file.
async fn run_job(client: &Client, caller: &Caller, top: &str) -> (Vec<String>, FileId) {
    let dirs = Vec::from_iter((1..5).map(|depth| format!("{top}{}", "/run".repeat(depth))));
    for dir in &dirs {
        make(client, caller, dir, Kind::Directory).await;
    }
    let file = discard(client, caller, &format!("{}/result", dirs[3])).await;
    (dirs, file)
}

async fn remove_dirs(client: &Client, caller: &Caller, dirs: &[String]) {
    for dir in dirs.iter().rev() {
        client.paths(caller).rmdir(dir).await.unwrap();
    }
}

#[test]
fn the_latest_file_of_a_remade_tree_comes_back_whatever_the_wall_clocks_say() {
    tell_with_clocks_apart(600, async |client, root| {
        for job in 0..16 {
            let top = format!("/home/ocean/{job}");
            make(client, root, &top, Kind::Directory).await;
            remove_dirs(client, root, &run_job(client, root, &top).await.0).await;
            let (dirs, latest) = run_job(client, root, &top).await;
            remove_dirs(client, root, &dirs[job % 5..]).await;
            let told = outcomes(client, root, &top).await;
            assert!(told.iter().all(|it| it.ends_with("Ok(())")), "{told:?}");
            assert_eq!(file_at(client, &format!("{}/result", dirs[3])).await, Ok(latest), "{job}");
        }
    });
}

#[test]
fn a_directory_that_is_moved_into_a_remade_tree_brings_no_older_file_back() {
    tell(async |client, root| {
        make(client, root, "/home/ocean/stage", Kind::Directory).await;
        let (staged, _) = run_job(client, root, "/home/ocean/stage").await;
        tokio::time::sleep(Duration::from_secs(30)).await;
        let (dirs, latest) = run_job(client, root, "/home/ocean").await;
        remove_dirs(client, root, &dirs).await;
        make(client, root, &dirs[0], Kind::Directory).await;
        client.paths(root).rename(&staged[1], &dirs[1], RenameMode::Replace).await.unwrap();
        outcomes(client, root, &dirs[0]).await;
        assert_eq!(file_at(client, &format!("{}/result", dirs[3])).await, Ok(latest));
    });
}

#[test]
fn of_two_files_that_no_log_orders_one_comes_back_and_the_other_is_named() {
    tell_with_clocks_apart(600, async |client, root| {
        for job in 0..16 {
            let [run, staged, result] =
                ["", ".new", "/result"].map(|it| format!("/home/ocean/{job}{it}"));
            make(client, root, &run, Kind::Directory).await;
            make(client, root, &staged, Kind::Directory).await;
            let earlier = discard(client, root, &result).await;
            client.paths(root).rename(&staged, &run, RenameMode::Replace).await.unwrap();
            let latest = discard(client, root, &result).await;
            let told = outcomes_in_full(client, root, &result, Budget::unlimited()).await;
            let named = Vec::from_iter(told.iter().filter_map(|it| Some(it.may_be_later?.0)));
            let found = file_at(client, &result).await.unwrap();
            let other = if found == latest { earlier } else { latest };
            assert!([earlier, latest].contains(&found) && named == [other], "{told:?}");

            client.paths(root).rename(&result, &staged, RenameMode::NoReplace).await.unwrap();
            assert_eq!(outcomes(client, root, &result).await, [format!("{} Ok(())", &result[1..])]);
            assert_eq!(file_at(client, &result).await, Ok(other));
        }
    });
}
