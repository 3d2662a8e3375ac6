//! What an object server refuses.

use shoal_erasure::{Failure, Servers};
use shoal_proto::data::{Object, ObjectId, Placement, PlacementGroupId};
use shoal_proto::meta::{Answer, Intent, Query};
use shoal_proto::object::{Part, Refusal, Request};
use shoal_proto::{Capability, FileId, Rights};
use shoal_session::Session;
use shoal_testkit::cluster;

use super::*;

pub async fn open(session: &Session, file: FileId, rights: Rights) -> Option<Capability> {
    let query = Query::Inode { file, intent: Intent::Open(rights), silent: Vec::new() };
    match session.query(file.shard(), Caller::root(), Vec::new(), query).await.result {
        Ok(Answer::Node(node)) => Some(node.opened.unwrap().capability),
        other => panic!("{other:?}"),
    }
}

fn refusal<T>(result: Result<T, Failure>) -> Option<Refusal> {
    match result {
        Ok(_) => None,
        Err(Failure::Refused(refusal)) => Some(refusal),
        Err(other) => panic!("{other}"),
    }
}

/// One copy of a new object of the session's, at the first position of the first group.
fn new_part(session: &Session, file: FileId) -> Part {
    let id = ObjectId { file, session: session.id(), serial: 1 << 40 };
    let placement = Placement { group: PlacementGroupId(0), positions: 1, needed: 1 };
    Part { object: Object { id, len: 100, placement, members: 0 }, index: 0 }
}

#[test]
fn a_session_gets_only_what_its_own_capability_for_that_file_allows() {
    let cluster = cluster!(object: 3);
    let (user, stranger) = (User::of(&cluster), User::of(&cluster));
    let [file, other] = [0, 1].map(|number| user.begin(number, 0, 0).unwrap().id());
    let (session, stranger) = (user.client.session(), stranger.client.session());
    user.runtime.block_on(async {
        let (map, part) = (session.map(), new_part(&session, file));
        let pools = [&session, &stranger].map(|session| Servers::new(session.endpoint()));
        let [mine, theirs] = pools.each_ref().map(|it| it.at(&map, map.groups.list[0].owners[0]));
        let fragment =
            shoal_erasure::encode(&part.object, &pattern::bytes(1, 0..100), &[]).remove(0);
        let (write, read) = (Rights::WRITE, Rights::READ);
        let denied = Some(Refusal::Denied);

        let (own, foreign) =
            (open(&session, file, write).await, open(&stranger, file, write).await);
        let for_other = open(&session, other, read | write).await;
        for shown in [None, open(&session, file, read).await, for_other, foreign] {
            assert_eq!(refusal(mine.put(shown, part, fragment.clone()).await), denied);
        }
        assert_eq!(refusal(theirs.put(foreign, part, fragment.clone()).await), denied);
        // Those are for the room that is kept for emptying packs.
        for serial in [ObjectId::FIRST_FREEING_SERIAL, 1 << 62] {
            let object = Object { id: ObjectId { serial, ..part.object.id }, ..part.object };
            let fragment =
                shoal_erasure::encode(&object, &pattern::bytes(1, 0..100), &[]).remove(0);
            assert_eq!(refusal(mine.put(own, Part { object, ..part }, fragment).await), denied);
        }
        mine.put(own, part, fragment.clone()).await.unwrap();

        for shown in [None, for_other, foreign] {
            assert_eq!(refusal(mine.get(shown, part, 0..1).await), denied);
        }
        let delete = Request::Delete { epoch: map.epoch, objects: vec![part.object] };
        let fence = Request::Survey { group: PlacementGroupId(0), epoch: u64::MAX, after: None };
        for request in [delete, fence, Request::Decode { part, inputs: u16::MAX }] {
            assert_eq!(refusal(mine.tell(&request).await), denied);
        }
        let invalid = Some(Refusal::Invalid);
        assert_eq!(refusal(mine.get(own, part, 0..u32::MAX).await), invalid);
        assert_eq!(refusal(mine.get(own, Part { index: 9, ..part }, 0..1).await), invalid);

        let changed =
            shoal_erasure::encode(&part.object, &pattern::bytes(2, 0..100), &[]).remove(0);
        assert_eq!(refusal(mine.put(own, part, changed).await), invalid);
        assert_eq!(theirs.get(foreign, part, 0..1).await.unwrap(), fragment, "it was changed");
    });
}

#[test]
fn a_lender_gives_nothing_that_the_owner_would_refuse_even_if_it_has_the_copy() {
    let cluster = cluster!(object: 3);
    let (user, stranger) = (User::of(&cluster), User::of(&cluster));
    let [file, other] = [0, 1].map(|number| user.begin(number, 0, 0).unwrap().id());
    let (session, stranger) = (user.client.session(), stranger.client.session());
    user.runtime.block_on(async {
        let (map, part) = (session.map(), new_part(&session, file));
        let pool = Servers::new(session.endpoint());
        let [owner, lender] = [0, 1].map(|nth| pool.at(&map, map.groups.list[0].owners[nth]));
        let fragment =
            shoal_erasure::encode(&part.object, &pattern::bytes(1, 0..100), &[]).remove(0);
        let own = open(&session, file, Rights::WRITE).await;
        assert_eq!(refusal(lender.borrow(own, part, 0..1).await), Some(Refusal::Unsure));
        owner.put(own, part, fragment.clone()).await.unwrap();
        assert_eq!(lender.borrow(own, part, 0..1).await.unwrap(), fragment);
        assert_eq!(owner.borrow(own, part, 0..1).await.unwrap(), fragment);

        let for_other = open(&session, other, Rights::READ).await;
        for shown in [None, for_other, open(&stranger, file, Rights::READ).await] {
            assert_eq!(refusal(lender.borrow(shown, part, 0..1).await), Some(Refusal::Denied));
            assert_eq!(refusal(owner.read(shown, part, 0..1).await), Some(Refusal::Denied));
        }
        // Anybody may borrow a pack.
        let changed = |object| Part { object, ..part };
        let as_pack = changed(Object { members: 1, ..part.object });
        for (part, blocks) in
            [(as_pack, 0..1), (part, 0..2), (part, 1..1), (Part { index: 9, ..part }, 0..1)]
        {
            assert_eq!(refusal(lender.borrow(own, part, blocks).await), Some(Refusal::Invalid));
        }
        let nowhere = Placement { group: PlacementGroupId(u32::MAX), ..part.object.placement };
        for object in [
            as_pack.object.stored(),
            Object { len: 99, ..part.object },
            Object { len: 4 << 20, ..part.object },
            Object { placement: nowhere, ..part.object },
        ] {
            let borrowed = lender.borrow(own, changed(object), 0..object.blocks()).await;
            assert_eq!(refusal(borrowed), Some(Refusal::Unsure), "{object:?}");
        }
        assert_eq!(lender.borrow(own, part, 0..1).await.unwrap(), fragment);
        assert_eq!(owner.get(own, part, 0..1).await.unwrap(), fragment);
    });
}

#[test]
fn a_put_from_before_a_restart_is_refused_and_a_restarted_server_claims_nothing_absent() {
    let cluster = cluster!(object: 3);
    let user = User::of(&cluster);
    let (file, session) = (user.begin(0, 0, 0).unwrap().id(), user.client.session());
    let (map, part, pool) =
        (session.map(), new_part(&session, file), Servers::new(session.endpoint()));
    let [owner, neighbour] = [0, 1].map(|position| map.groups.list[0].owners[position]);
    let shown = user.runtime.block_on(open(&session, file, Rights::WRITE));
    let get = || user.runtime.block_on(pool.at(&map, owner).get(shown, part, 0..1));
    assert_eq!(refusal(get()), Some(Refusal::Missing));

    cluster.restart(&map.nodes[&neighbour].name);
    cluster.wait_until_healthy();
    let fragment = shoal_erasure::encode(&part.object, &pattern::bytes(1, 0..100), &[]).remove(0);
    let put = user.runtime.block_on(pool.at(&map, owner).put(shown, part, fragment));
    assert!(matches!(refusal(put), Some(Refusal::Stale { .. })));

    cluster.names(Role::Manager).iter().for_each(|manager| cluster.pause(manager));
    cluster.restart(&map.nodes[&owner].name);
    eventually("it serves", TIMEOUT, || matches!(get(), Err(Failure::Refused(_))));
    assert_eq!(refusal(get()), Some(Refusal::Unsure));
}
