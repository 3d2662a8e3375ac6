//! One client, as each of several jobs uses it.
//!
//! The library is told the job with every call. A mount's daemon reads it from the environment of the
//! calling process, so on a real mount each job gets a process of its own.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::rc::Rc;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};
use tokio::sync::{Mutex, oneshot};
use tokio::task::spawn_local;

use crate::door::{Door, Mount};
use crate::op::{Op, Seen};
use crate::program::Program;
use crate::{Error, JOB_VARIABLE};

/// A job's way to one client.
#[derive(Clone)]
pub(crate) enum JobDoor {
    Here(Rc<Door>),
    Apart(Rc<JobProcess>),
}

impl JobDoor {
    pub async fn open(door: &Door, job: &str) -> Result<Self, Error> {
        Ok(match door {
            Door::Library(library) => Self::Here(Door::Library(library.in_job(job)).into()),
            Door::LikeMount(mount) => Self::Here(Door::LikeMount(mount.in_job(job).into()).into()),
            Door::Mount(mount) => {
                Self::Apart(JobProcess::start(&mount.0, job).await.map_err(Error::Spawn)?.into())
            }
        })
    }

    pub async fn perform_as(&self, program: Program, op: &Op) -> Seen {
        match self {
            Self::Here(door) => door.perform_as(program, op).await,
            Self::Apart(process) => process.perform_as(program, op).await,
        }
    }
}

/// A child that runs [`serve`]. It is killed when this is dropped.
pub(crate) struct JobProcess {
    _child: Child,
    orders: Mutex<ChildStdin>,
    next_number: Cell<u64>,
    waiting: Rc<RefCell<HashMap<u64, oneshot::Sender<Seen>>>>,
}

/// A [`Seen`], with the fields that it does not serialize.
#[derive(Serialize, Deserialize)]
struct Answer {
    number: u64,
    seen: Seen,
    errno: Option<i32>,
    since_open: Option<Duration>,
}

impl JobProcess {
    /// Returns once the process is ready, so that its start is no part of any time.
    async fn start(mount: &Path, job: &str) -> io::Result<Self> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "job", "--"]).arg(mount).env(JOB_VARIABLE, job);
        let mut child =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
        let (orders, mut answers) =
            child.stdin.take().zip(child.stdout.take()).expect("they were piped");
        answers.read_u8().await?;
        let (next_number, waiting) = Default::default();
        let process = Self { _child: child, orders: orders.into(), next_number, waiting };
        let waiting = Rc::downgrade(&process.waiting);
        spawn_local(async move {
            let deliver = |Answer { number, seen, errno, since_open }| {
                let (error, opened) =
                    (errno.map(Errno::from_raw), since_open.map(|ago| Instant::now() - ago));
                if let Some(rank) =
                    waiting.upgrade().and_then(|all| all.borrow_mut().remove(&number))
                {
                    let _has_left = rank.send(Seen { error, opened, ..seen });
                }
            };
            let ended = receive_all(answers, deliver).await;
            if waiting.strong_count() > 0 {
                tracing::error!(?ended, "a job's process has ended in the midst of a replay");
                std::process::exit(1);
            }
        });
        Ok(process)
    }

    async fn perform_as(&self, program: Program, op: &Op) -> Seen {
        let number = self.next_number.replace(self.next_number.get() + 1);
        let (sender, answer) = oneshot::channel();
        self.waiting.borrow_mut().insert(number, sender);
        send(&self.orders, &(number, program, op)).await;
        answer.await.expect("the sender is kept until it is used")
    }
}

/// Performs the operations on standard input, all at once, and answers on standard output. An empty
/// line first says that it is ready.
pub async fn serve(mount: PathBuf) -> io::Result<()> {
    let mut output = tokio::io::stdout();
    output.write_u8(b'\n').await?;
    output.flush().await?;
    let (door, answers) = (Rc::new(Door::Mount(Mount(mount).into())), Rc::new(Mutex::new(output)));
    let perform = |(number, program, op): (u64, Program, Op)| {
        let (door, answers) = (door.clone(), answers.clone());
        spawn_local(async move {
            let seen = door.perform_as(program, &op).await;
            let (errno, since_open) =
                (seen.error.map(|it| it as i32), seen.opened.map(|it| it.elapsed()));
            send(&answers, &Answer { number, seen, errno, since_open }).await;
        });
    };
    receive_all(tokio::io::stdin(), perform).await
}

/// If the other process is gone, [`receive_all`] finds that out.
async fn send(pipe: &Mutex<impl AsyncWrite + Unpin>, message: &impl Serialize) {
    let line = serde_json::to_string(message).expect("it has no map") + "\n";
    let mut pipe = pipe.lock().await;
    let _is_gone = pipe.write_all(line.as_bytes()).await.and(pipe.flush().await);
}

async fn receive_all<T: DeserializeOwned>(
    pipe: impl AsyncRead + Unpin,
    mut take: impl FnMut(T),
) -> io::Result<()> {
    let mut lines = BufReader::new(pipe).lines();
    while let Some(line) = lines.next_line().await? {
        take(serde_json::from_str(&line)?);
    }
    Ok(())
}
