//! A yardstick for a checkpoint on plain mounts: the same creates, sent to servers that only echo.
//!
//! It shows what the machines and their network charge for the packets, with no file system at all.

use std::cell::RefCell;
use std::io;
use std::rc::Rc;

use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::Error;
use crate::crew::{Cast, Gate, SESSIONS_AT_ONCE};
use crate::tally::Tally;

/// About the size of a create, and of its reply.
const MESSAGE_BYTES: usize = 160;

/// Sends back whatever comes, until it can accept no more connections.
pub async fn serve(address: &str) -> io::Result<()> {
    let listener = TcpListener::bind(address).await?;
    loop {
        let (mut socket, _) = listener.accept().await?;
        tokio::spawn(async move {
            socket.set_nodelay(true)?;
            let (mut from, mut to) = socket.split();
            tokio::io::copy(&mut from, &mut to).await
        });
    }
}

/// Connects each client to one of the servers, as to its relay. After the barrier it sends a message
/// for each of its ranks, one after another, as the kernel does a mount's creates.
pub(crate) async fn prepare(
    servers: &[String],
    cast: &Cast,
    gate: &Gate,
    tally: &Rc<RefCell<Tally>>,
) -> Result<JoinSet<()>, Error> {
    let connect = async |&client: &u32| {
        let address = &servers[client as usize % servers.len()];
        let failed = |source| Error::Echo { address: address.clone(), source };
        let socket = TcpStream::connect(address).await.map_err(failed)?;
        socket.set_nodelay(true).map_err(failed)?;
        Ok::<_, Error>((socket, cast.shape.ranks_of(client)))
    };
    let clients = stream::iter(cast.doors.keys()).map(connect).buffer_unordered(SESSIONS_AT_ONCE);
    let mut tasks = JoinSet::new();
    for (mut socket, ranks) in clients.try_collect::<Vec<_>>().await? {
        let (gate, tally) = (gate.clone(), tally.clone());
        tasks.spawn_local(async move {
            gate.pass().await;
            for _ in ranks {
                let result = exchange(&mut socket).await;
                let mut tally = tally.borrow_mut();
                tally.span = gate.origin().elapsed();
                if let Err(error) = result {
                    *tally.wrong.entry(error.to_string()).or_default() += 1;
                } else {
                    tally.right += 1;
                }
            }
        });
    }
    Ok(tasks)
}

async fn exchange(socket: &mut TcpStream) -> io::Result<()> {
    let mut message = [0; MESSAGE_BYTES];
    socket.write_all(&message).await?;
    socket.read_exact(&mut message).await.map(drop)
}
