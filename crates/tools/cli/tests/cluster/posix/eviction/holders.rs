//! Whom a lost lock fences.

use std::fs;
use std::os::unix::fs::chown;
use std::process::Command;

use shoal_testkit::{chmod, cluster, run};

use super::{Program, STRANGER, USER, change, evict, open_to_all};

#[test]
fn a_holders_child_that_has_no_descriptor_of_the_lost_lock_cannot_replace_the_next_holders_file() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let result = cluster.mount(1).join("result");
    let mut holder =
        Program::shell_of(USER, &cluster.mount(0), "exec 3>lock; flock 3; echo first >draft");
    evict(&cluster, || {
        let mut next = Command::new("flock");
        run(next.args(["lock", "-c", "echo second >result"]).current_dir(cluster.mount(1)));
    });
    assert_eq!(holder.ask("mv -f draft result 3>&- || echo refused"), "refused");
    assert_eq!(fs::read_to_string(result).unwrap(), "second\n");

    let log = fs::read_to_string(&cluster.node("mount0").log).unwrap();
    let line = log.lines().find(|it| it.contains("a lost lock fences its user"));
    assert!(line.is_some_and(|it| it.contains(&format!("opener={}", holder.0.id()))), "{log}");
    holder.finish();
}

#[test]
fn a_users_lost_lock_fences_that_user_and_root_and_roots_fences_all() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let dir = cluster.mount(0);
    for (user, while_open) in [(USER, ["", "", "changed"]), (0, [""; 3])] {
        let mut holder = Program::shell_of(user, &dir, "exec 3>lock; flock 3");
        let mut others = [0, USER, STRANGER].map(|it| Program::shell_of(it, &dir, "exec 3<lock"));
        evict(&cluster, || {});
        assert_eq!(others.each_mut().map(|it| it.ask(&change(&dir))), while_open);
        assert_eq!(others.each_mut().map(|it| it.ask("cat lock && ls lock")), ["lock"; 3]);
        holder.ask("exec 3>&-");
        assert_eq!(others.each_mut().map(|it| it.ask(&change(&dir))), ["changed"; 3]);
        others.into_iter().chain([holder]).for_each(|it| drop(it.finish()));
    }
}

#[test]
fn a_lost_lock_fences_the_set_uid_programs_of_its_user() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let dir = cluster.mount(0);
    let programs = [0, STRANGER].map(|owner| {
        let program = cluster.scratch(&format!("mkdir-{owner}"));
        run(Command::new("cp").arg("/bin/mkdir").arg(&program));
        chown(&program, Some(owner), None).unwrap();
        chmod(&program, 0o4755);
        format!("{} {owner} 3>&- && stat -c %u {owner}", program.display())
    });
    let mut holder = Program::shell_of(USER, &dir, "exec 3>lock; flock 3");
    evict(&cluster, || {});
    assert_eq!(holder.ask(&programs.join("; ")), "");
    assert_eq!(holder.ask(&format!("exec 3>&-; {}", programs.join("; "))), format!("0 {STRANGER}"));
    holder.finish();
}

#[test]
fn a_job_that_has_outlived_its_script_is_fenced_though_it_has_opened_the_locked_file_too() {
    let cluster = open_to_all(cluster!(mounts: 2));
    let job = "exec 5<>lock; echo; read go; touch early; exec 3>&-; touch late; ls early late";
    let script = format!("exec 3>lock 4<&0; flock 3; ({job}) <&4 & exit");
    let mut script = Program::shell_of(USER, &cluster.mount(0), &script);
    let mut bystander = Program::shell_of(STRANGER, &cluster.mount(0), "exec 3<lock 4<&3 5<lock");
    let input = script.0.stdin.take();
    script.0.wait().unwrap();
    script.0.stdin = input;
    evict(&cluster, || {});
    assert_eq!(bystander.ask(&change(&cluster.mount(0))), "changed");
    script.send("");
    assert_eq!([script.finish(), bystander.finish()], ["late\n", ""]);
}
