//! Random operations on a file, checked against the same operations on a vector of bytes.

use shoal_proto::data::{Layout, SEGMENT_BYTES};

use crate::*;

/// What the writer should see, and what everyone else should.
#[derive(Default)]
struct Model {
    own: Vec<u8>,
    committed: Vec<u8>,
}

impl Model {
    fn commit(&mut self) {
        self.committed.clone_from(&self.own);
    }

    fn grow(&mut self, size: usize) {
        self.own.resize(size.max(self.own.len()), 0);
    }
}

fn within(bytes: &[u8], offset: usize, len: usize) -> &[u8] {
    &bytes[offset.min(bytes.len())..(offset + len).min(bytes.len())]
}

async fn run(seed: u64) {
    let mut random = fastrand::Rng::with_seed(seed);
    let count = random.choice([1, 2, 3, 6, 12]).unwrap();
    let (servers, shard) = (Servers::start(count), Shard::new(seed));
    servers.set_speed(50);
    let stripe_bytes = random.choice([0, 16 << 10, 64 << 10]).unwrap();
    shard.file().layout =
        Layout { stripe_count: random.u16(0..4), stripe_bytes, ..Layout::default() };
    let settings = Settings {
        inline_bytes: random.choice([Some(0), None, Some(64 * KIB)]).unwrap(),
        write_memory_bytes: random.choice([200 * KIB, 64 * MIB]).unwrap(),
        read_memory_bytes: random.choice([200 * KIB, 64 * MIB]).unwrap(),
    };
    let writer = Handle::of(&servers.client(settings), &shard);
    let reader = Handle::open(&servers, &shard);
    // Now and then the action straddles the end of the first segment.
    let base = if seed.is_multiple_of(8) { SEGMENT_BYTES as usize - MIB } else { 0 };
    let mut model = Model::default();

    for step in 0..400 {
        let (offset, scale) = (base + random.usize(..2 * MIB), random.u32(1..20));
        let bytes = noise(random.u64(..), random.usize(1..1 << scale));
        let (len, file) = (bytes.len(), &writer.file);
        match random.u32(..100) {
            0..40 => {
                writer.write(offset, &bytes).await.unwrap();
                model.grow(offset + len);
                model.own[offset..offset + len].copy_from_slice(&bytes);
            }
            40..45 => {
                file.write(&shard, file.size(), &bytes).await.unwrap();
                model.own.extend(&bytes);
            }
            45..50 => {
                file.punch(&shard, offset as u64, len as u64).await.unwrap();
                model.own.iter_mut().skip(offset).take(len).for_each(|byte| *byte = 0);
            }
            50 => {
                file.allocate(&shard, offset as u64).await.unwrap();
                model.grow(offset);
            }
            51..53 => {
                writer.commit().await.unwrap();
                shard.truncate(offset as u64);
                file.refresh(&shard.attr(), None);
                model.own.resize(offset, 0);
                model.commit();
            }
            53..58 => {
                writer.commit().await.unwrap();
                model.commit();
            }
            58 => {
                file.discard();
                model.own = model.committed.clone();
            }
            59 if count > 2 && step > 200 => servers.kill(0),
            59..85 => {
                let read = writer.read(offset, len).await.unwrap();
                assert!(read == within(&model.own, offset, len), "seed {seed}, step {step}");
            }
            _ => {
                reader.file.refresh(&shard.attr(), None);
                let read = reader.read(offset, len).await.unwrap();
                assert!(read == within(&model.committed, offset, len), "seed {seed}, step {step}");
            }
        }
        assert_eq!(file.size(), model.own.len() as u64, "seed {seed}, step {step}");
    }
    writer.assert_holds(&model.own).await;
    reader.assert_holds(&model.committed).await;
    // Those two may have had it from their caches.
    Handle::open(&servers, &shard).assert_holds(&model.committed).await;
    // A pool of two takes no writes without either, but must serve all reads.
    if count == 2 {
        writer.commit().await.unwrap();
        servers.kill(0);
        Handle::open(&servers, &shard).assert_holds(&model.own).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_writer_sees_all_its_writes_and_others_see_those_committed() {
    for seed in 0..48 {
        run(seed).await;
    }
}
