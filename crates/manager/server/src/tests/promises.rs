//! The managers call metadata healthy only if it survives what is promised, and keep it so.

use shoal_proto::ReplicaCount;

use super::*;

fn in_domains(domains: &[&'static str]) -> World {
    let mut world = World::new(domains.len() as u32);
    world.servers.values_mut().zip(domains).for_each(|(server, it)| server.domain = Some(it));
    world.run(5);
    assert_eq!(problems(&mut world), [""; 0]);
    world
}

fn problems(world: &mut World) -> Vec<String> {
    Vec::from_iter(world.status().problems.into_iter().filter(|it| it.contains("meta")))
}

fn seats_of(world: &World, server: u32) -> usize {
    world.duties().members.concat().into_iter().filter(|id| id.0 == server).count()
}

fn add(world: &mut World, id: u32, domain: &'static str) {
    world.servers.insert(id, Server { domain: Some(domain), ..Server::default() });
    world.run(10);
}

#[test]
fn the_only_server_of_a_third_domain_is_drained_only_once_another_has_come() {
    let mut world = in_domains(&["a", "a", "b", "c"]);
    world.operate("meta3", Verb::Drain).unwrap();
    world.run(10);
    assert_eq!(seats_of(&world, 3), 8);
    assert!(problems(&mut world)[0].starts_with("meta3 still has seats"));

    add(&mut world, 4, "d");
    assert_eq!((seats_of(&world, 3), problems(&mut world)), (0, vec![]));
}

#[test]
fn a_dead_domain_is_rebuilt_in_the_others_but_missed_even_when_forgotten() {
    let mut world = in_domains(&["a", "a", "b", "c"]);
    world.silent.insert(3);
    world.run(70);
    assert_eq!(world.operate("meta3", Verb::Forget), Ok(Answer::Done));
    world.fail_over();
    world.run(5);
    assert!(
        problems(&mut world)[0]
            .starts_with("8 shards would stop with the loss of failure domain a")
    );

    add(&mut world, 4, "c");
    assert_eq!(problems(&mut world), [""; 0]);
}

#[test]
fn one_of_two_domains_can_be_replaced_by_another() {
    let mut world = in_domains(&["a", "a", "b"]);
    world.operate("meta2", Verb::Drain).unwrap();
    add(&mut world, 3, "c");
    world.silent.insert(2);
    assert_eq!(world.operate("meta2", Verb::Forget), Ok(Answer::Done));
    assert_eq!(problems(&mut world), [""; 0]);
}

#[test]
fn five_replicas_are_refused_until_the_domains_can_seat_them() {
    let (mut world, five) = (in_domains(&["a", "a", "a", "b", "c"]), ReplicaCount::Five);
    assert_eq!(world.ask(OPERATOR, Request::SetReplicas(five)), Err(Refusal::TooFewServers(five)));
    add(&mut world, 5, "b");
    assert_eq!(world.ask(OPERATOR, Request::SetReplicas(five)), Ok(Answer::Done));
    world.run(10);
    assert!(world.duties().members.iter().all(|members| members.len() == 5));
    assert_eq!(problems(&mut world), [""; 0]);
}

#[test]
fn a_server_whose_disk_hangs_is_replaced_unless_all_hang() {
    for (hung, seats) in [(3..4, 0), (0..4, 6)] {
        let mut world = World::formed(4);
        for (_, server) in world.servers.range_mut(hung) {
            server.waits[Resource::Disk as usize].present = Duration::from_secs(31);
        }
        world.run(10);
        assert!(
            problems(&mut world)
                .iter()
                .any(|it| it.starts_with("meta3 (meta3:7001) has a failed disk"))
        );
        world.run(60);
        assert_eq!(seats_of(&world, 3), seats);
    }
}

#[test]
fn a_vouch_for_a_dead_server_does_not_accept_the_loss_of_a_disk_that_it_returns_without() {
    let mut world = World::formed(3);
    world.silent.insert(2);
    world.stalled.insert(1);
    world.run(4);
    world.operate("meta2", Verb::Vouch).unwrap();
    world.run(1);
    world.silent.clear();
    world.run(1);
    assert_eq!(world.duties().vouched, []);
}
