//! What the processes of one run say to each other. None of it touches the file system.

use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_proto::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::barrier::{Barrier, Reading};
use super::{Part, Role, Shape};
use crate::GeneratorLoad;
use crate::analysis::{Analysis, Lap};
use crate::batch::Batch;
use crate::cores::Cores;
use crate::program::Program;
use crate::tally::Tally;

const MAX_MESSAGE_BYTES: u32 = 64 << 20;

/// The first message on a connection to the conductor.
#[derive(Serialize, Deserialize)]
pub enum Hello {
    /// Another machine's `shoal bench`. It hears nothing more until the result.
    Part { part: Part, shape: Shape, analysis_clients: u32, workers: usize },
    /// A worker whose clients are all connected.
    Worker(Role),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    /// Reply: `Clock`.
    Clock,
    /// Sets a task up to start at the next barrier. Reply: `Ready`.
    Prepare(Task),
    /// No reply.
    Release(Barrier),
    /// Waits for the latest unfinished task. Replies: any number of `Progress`, then `Done`.
    Finish,
    /// Reply: `Counted`.
    Count,
    /// No reply.
    Analyse(Analysis),
    /// Operations of the analysis that are due from then on count in a new lap. No reply.
    Lap(Reading),
    /// Reply: `Laps`.
    StopAnalysis(Reading),
    /// Closes the clients' sessions. Reply: `Ready`.
    Dismiss,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Task {
    Batch(Batch),
    /// A phase of the workload, by its number, and the program whose calls its creates make.
    Phase(usize, Program),
    /// A message for each rank, to the echo servers at these addresses.
    Echo(Vec<String>),
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Clock(Reading),
    Ready,
    /// How many of the task's operations have ended, and what has been used since its barrier.
    Progress(u64, GeneratorLoad),
    Done(Box<Tally>),
    Counted(Count),
    Laps(Vec<Lap>),
}

/// What has happened at one worker since the last barrier.
#[derive(Serialize, Deserialize)]
pub struct Count {
    pub part: u32,
    pub cores: Cores,
    pub messages: u64,
    /// Of the clients that count their messages, which real mounts do not.
    pub ranks: u64,
}

/// Messages, each after its length.
pub struct Wire(BufReader<TcpStream>);

impl Wire {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self(BufReader::new(stream)))
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let body = codec::encode(message);
        self.0.write_all(&[&(body.len() as u32).to_be_bytes(), &body[..]].concat()).await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let len = self.0.read_u32().await?;
        if len > MAX_MESSAGE_BYTES {
            return Err(out_of_turn());
        }
        let mut body = vec![0; len as usize];
        self.0.read_exact(&mut body).await?;
        codec::decode(&body).map_err(io::Error::other)
    }

    pub async fn ask(&mut self, order: &Order) -> io::Result<Reply> {
        self.send(order).await?;
        self.receive().await
    }
}

pub fn out_of_turn() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "not the message that was due")
}
