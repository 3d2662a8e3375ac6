//! Compares ways to make a batch of fragments durable: `layouts DIR WAY BYTES BATCH COUNT`.
//!
//! Give it a file system of its own, and read the device's counters before and after.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

fn main() -> io::Result<()> {
    let args: Vec<String> = std::env::args().collect();
    let (dir, way) = (Path::new(&args[1]), args[2].as_str());
    let [bytes, batch, count] = [3, 4, 5].map(|at| args[at].parse::<usize>().expect("a number"));
    let (record, folder) = (vec![7; (bytes + 576).next_multiple_of(4096)], File::open(dir)?);
    let mut segment = File::create(dir.join("segment"))?;
    for first in (0..count).step_by(batch) {
        if way == "segments" {
            (0..batch).try_for_each(|_| segment.write_all(&record))?;
            segment.sync_data()?;
            continue;
        }
        let write = |number: usize| {
            let mut file = File::create(dir.join(number.to_string()))?;
            file.write_all(&record).map(|()| file)
        };
        let files: Vec<File> = (first..first + batch).map(write).collect::<Result<_, _>>()?;
        if way == "syncfs" {
            rustix::fs::syncfs(&folder)?;
        } else {
            files.iter().try_for_each(File::sync_data)?;
            folder.sync_all()?;
        }
    }
    Ok(())
}
