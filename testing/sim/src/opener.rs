//! A client for stories about one file, which it keeps open between its calls.

use std::rc::Rc;

use bytes::Bytes;
use shoal_client::{Client, File, OpenFlags};
use shoal_proto::Caller;

use crate::cluster::Cluster;
use crate::user::User;

/// A client, and its handle on the one file.
pub struct Opener {
    pub user: User,
    pub file: Rc<File>,
}

impl Opener {
    pub fn open(cluster: &mut Cluster, user: User, flags: OpenFlags) -> Self {
        let file = user.run(cluster, async move |client| {
            client.paths(&Caller::root()).open("/file", flags).await.unwrap()
        });
        Self { user, file: Rc::new(file) }
    }

    pub fn run<T: 'static>(
        &self,
        cluster: &mut Cluster,
        call: impl AsyncFnOnce(&Client, &File) -> T + 'static,
    ) -> T {
        let file = self.file.clone();
        self.user.run(cluster, async move |client| call(client, &file).await)
    }

    pub fn read(&self, cluster: &mut Cluster) -> Bytes {
        self.run(cluster, async |_, file| file.read(0, 100).await.unwrap())
    }

    pub fn write(&self, cluster: &mut Cluster, text: &'static str) {
        self.run(cluster, async |_, file| file.write(0, text.as_bytes()).await.unwrap());
    }

    pub fn save(&self, cluster: &mut Cluster, text: &'static str) {
        self.write(cluster, text);
        self.run(cluster, async |_, file| file.flush().await.unwrap());
    }
}
