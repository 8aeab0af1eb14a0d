//! How bridges that run in one folder ask each other about an idempotency key, since none can open another's store.
//!
//! Each listens on `DIR/client/bridge-KEY.sock`. A connection carries one [`Question`], and then one [`Reply`].

use std::fs::{self, File, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{CellId, NetworkId, decode, encode};
use tess_session::default_dir::shown;
use tess_threads::run_blocking;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::task::spawn_local;
use tokio::time::sleep;

use super::calls::Calls;
use super::others::StoreFile;
use super::store::Summary;

const LOOK_INTERVAL: Duration = Duration::from_millis(250);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Question {
    /// For the request that had this idempotency key, and its cell's record.
    Key(String),
    Record(CellId),
}

/// What each of the bridge's stores has about the question.
pub(super) type Reply = Vec<(NetworkId, Summary)>;

struct Address {
    folder: File,
    file: PathBuf,
}

/// Removes its file when it is dropped.
struct Listener(UnixListener, Address);

impl Address {
    fn of(store: &StoreFile) -> io::Result<Self> {
        let file = store.client_folder().join(format!("bridge-{}.sock", hex::encode(&store.key.0[..8])));
        Ok(Self { folder: File::open(store.client_folder())?, file })
    }

    /// A socket's path has at most about 100 bytes, which the folder's alone may exceed.
    fn short_path(&self) -> PathBuf {
        match self.file.file_name().filter(|_| cfg!(target_os = "linux")) {
            Some(name) => PathBuf::from(format!("/proc/self/fd/{}", self.folder.as_raw_fd())).join(name),
            None => self.file.clone(),
        }
    }
}

impl Listener {
    /// The caller has the store open, so any socket that is there is a dead bridge's.
    fn bind(store: &StoreFile) -> io::Result<Self> {
        let address = Address::of(store)?;
        _ = fs::remove_file(&address.file);
        let listener = Self(UnixListener::bind(address.short_path())?, address);
        fs::set_permissions(&listener.1.file, Permissions::from_mode(0o600)).map(|()| listener)
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        _ = fs::remove_file(&self.1.file);
    }
}

/// Fails unless that store's bridge is running, and listens.
pub(super) async fn ask(store: &StoreFile, question: &Question) -> Result<Reply> {
    let address = Address::of(store)?;
    let mut socket = UnixStream::connect(address.short_path()).await?;
    send(&mut socket, question).await?;
    receive(&mut socket).await
}

/// A bridge that is alone makes no socket, because some programs that copy a folder fail at one.
pub(super) async fn answer_questions(own: StoreFile, calls: Rc<Calls>) {
    let is_alone = |own: StoreFile| own.neighbours().is_ok_and(|all| all.iter().all(|it| it.key == own.key));
    while let store = own.clone()
        && run_blocking(move || is_alone(store)).await
    {
        sleep(LOOK_INTERVAL).await;
    }
    loop {
        let Err(error) = listen(&own, &calls).await;
        let folder = shown(own.client_folder().display());
        tracing::warn!(
            target: "tess::bridge::neighbours",
            "cannot listen in {folder}, so its other bridges take no new Idempotency-Key: {error}"
        );
        sleep(RETRY_INTERVAL).await;
    }
}

async fn listen(own: &StoreFile, calls: &Rc<Calls>) -> io::Result<std::convert::Infallible> {
    let listener = Listener::bind(own)?;
    loop {
        let ((mut socket, _), calls) = (listener.0.accept().await?, calls.clone());
        spawn_local(async move {
            let reply = calls.reply_to(&receive(&mut socket).await?)?;
            send(&mut socket, &reply).await
        });
    }
}

async fn send(socket: &mut UnixStream, message: &impl BorshSerialize) -> Result<()> {
    socket.write_all(&encode(message)).await?;
    Ok(socket.shutdown().await?)
}

async fn receive<T: BorshDeserialize>(socket: &mut UnixStream) -> Result<T> {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).await?;
    Ok(decode(&bytes)?)
}
