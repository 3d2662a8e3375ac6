//! Most metadata servers are silent, and the fault is not the managers'.

use super::*;

/// Four of seven metadata servers stop, and so does a client.
fn stop_four(world: &mut World) {
    let (dead, live) = (world.open(), world.open());
    world.servers.get_mut(&0).unwrap().sessions.push(live);
    world.silent = (3..7).collect();
    world.run(45);
    assert_eq!([dead, live].map(|it| world.fences().has_ended(it)), [true, false]);
}

#[test]
fn a_dead_client_is_evicted_though_most_servers_are_drained_or_resting() {
    for verb in [Verb::Drain, Verb::Maintain] {
        let mut world = World::formed(7);
        for id in 3..7 {
            assert_eq!(world.operate(&profile(id).name, verb), Ok(Answer::Done));
        }
        world.run(10);
        stop_four(&mut world);
    }
}

#[test]
fn a_dead_client_is_evicted_and_servers_are_replaced_though_the_largest_rack_is_lost() {
    let mut world = World::new(7);
    for (server, rack) in world.servers.values_mut().zip(["a", "b", "b", "c", "c", "c", "c"]) {
        server.domain = Some(rack);
    }
    world.run(10);
    stop_four(&mut world);
    world.run(30);
    assert_eq!(world.status().servers.iter().filter(|it| it.node.gone).count(), 4);
}
