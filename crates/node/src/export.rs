//! Lets a backup fetch a snapshot from this node as a peer would. The node puts the questions to its replica in
//! its own name, and catches the answers on their way out.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tess_protocol::{NodeId, NodeSet, SubnetId, decode, encode};
use tess_replica::{Input, PeerMessage};
use tokio::sync::{Mutex, mpsc};

use crate::shell::Shell;

const WAIT_MAX: Duration = Duration::from_secs(10);

pub(crate) struct Export {
    me: NodeId,
    caught: mpsc::Sender<Vec<u8>>,
    /// Locked from a question until its answer.
    answers: Mutex<mpsc::Receiver<Vec<u8>>>,
}

impl Export {
    pub(crate) fn new(me: NodeId) -> Self {
        let (caught, answers) = mpsc::channel(1);
        Self { me, caught, answers: Mutex::new(answers) }
    }

    pub(crate) fn catch(&self, subnet: SubnetId, to: NodeSet, message: &PeerMessage) {
        if subnet == self.me.subnet && to.contains(self.me.index) {
            let _ = self.caught.try_send(encode(message));
        }
    }

    pub(crate) async fn ask(&self, shell: &Shell, question: &[u8]) -> Result<Bytes> {
        let question = decode(question).context("the question is of another version, or no question")?;
        let is_harmless = matches!(question, PeerMessage::FetchSnapshots | PeerMessage::FetchPiece(_));
        ensure!(is_harmless, "only snapshots can be asked for");
        let mut answers = self.answers.lock().await;
        // Its asker has left.
        let _ = answers.try_recv();
        shell.feed(Input::Peer(self.me, question));
        let answer = shell.clock.within(WAIT_MAX, answers.recv()).await.flatten();
        Ok(answer.context("the replica did not answer")?.into())
    }
}
