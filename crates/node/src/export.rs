//! Lets a backup fetch a snapshot from this node as a peer would. The node puts the questions to its replica in
//! its own name, and catches the answers on their way out.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tess_protocol::{NodeId, NodeSet, SubnetId, decode, encode};
use tess_replica::{Input, PeerMessage};
use tokio::sync::{Mutex, MutexGuard, oneshot};
use tokio::time;

use crate::lock;
use crate::mailbox::ShellHandle;

const WAIT_MAX: Duration = Duration::from_secs(10);

/// Gives each answer to the asker of its question. An asker may leave at any moment, and its answer still comes.
pub(crate) struct Export {
    me: NodeId,
    /// How many questions there have been. It is locked from a question until its answer, since the replica queues only a few.
    asked: Mutex<u64>,
    awaited: std::sync::Mutex<Option<(Awaited, oneshot::Sender<Bytes>)>>,
}

enum Awaited {
    /// Any will do.
    Offers,
    /// Askers use the same numbers, so the replica is given one that is used only once.
    Piece { number: u64, askers_number: u64 },
}

impl Export {
    pub(crate) fn new(me: NodeId) -> Self {
        Self { me, asked: Mutex::new(0), awaited: Default::default() }
    }

    pub(crate) fn catch(&self, subnet: SubnetId, to: NodeSet, message: &PeerMessage) {
        if subnet != self.me.subnet || !to.contains(self.me.index) {
            return;
        }
        let mut awaited = lock(&self.awaited);
        let answer = match (awaited.as_ref().map(|(awaited, _)| awaited), message) {
            (Some(Awaited::Offers), PeerMessage::Snapshots(_)) => encode(message),
            (Some(Awaited::Piece { number, askers_number }), PeerMessage::Piece(piece))
                if piece.id().1 == *number =>
            {
                let mut piece = piece.clone();
                piece.renumber(*askers_number);
                encode(&PeerMessage::Piece(piece))
            }
            _ => return,
        };
        if let Some((_, asker)) = awaited.take() {
            _ = asker.send(answer.into());
        }
    }

    pub(crate) async fn ask(&self, shell: &ShellHandle, question: &[u8]) -> Result<Bytes> {
        let mut question = decode(question).context("the question is of another version, or no question")?;
        let mut turn = self.asked.lock().await;
        // The replica does not answer this one, but its offers then show what it keeps.
        if matches!(question, PeerMessage::KeepSnapshot(_)) {
            shell.feed(Input::Peer(self.me, std::mem::replace(&mut question, PeerMessage::FetchSnapshots)));
        }
        let answer = self.expect_answer(&mut turn, &mut question)?;
        shell.feed(Input::Peer(self.me, question));
        time::timeout(WAIT_MAX, answer).await.ok().and_then(Result::ok).context("the replica did not answer")
    }

    /// Makes `question` the one to put to the replica, and the only one whose answer is caught.
    fn expect_answer(
        &self,
        asked: &mut MutexGuard<u64>,
        question: &mut PeerMessage,
    ) -> Result<oneshot::Receiver<Bytes>> {
        **asked += 1;
        let awaited = match question {
            PeerMessage::FetchSnapshots => Awaited::Offers,
            PeerMessage::FetchPiece(request) => {
                Awaited::Piece { number: **asked, askers_number: request.renumber(**asked) }
            }
            _ => bail!("only snapshots can be asked for"),
        };
        let (asker, answer) = oneshot::channel();
        *lock(&self.awaited) = Some((awaited, asker));
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::NodeIndex;
    use tess_state::{Download, State};

    use super::*;

    /// Bug 141. Both ask for the same root under the same number, but the first for an outline.
    #[test]
    fn the_answer_to_an_asker_that_has_left_goes_to_no_other() {
        let me = NodeId { subnet: SubnetId(0), index: NodeIndex(0) };
        let (export, mut source, mut older) = (Export::new(me), State::in_memory(), State::in_memory());
        (0..100).for_each(|key| source.put(&[key], &[key; 500]));
        older.put(b"old", b"row");
        let (root, _) = (source.commit(1).unwrap().root(), older.commit(0));
        let requests =
            [older, State::in_memory()].map(|mut it| Download::new(1, root).requests(&mut it, 1).remove(0));
        assert!(requests[0].id() == requests[1].id() && requests[0] != requests[1]);
        let expected = encode(&PeerMessage::Piece(source.serve(&requests[1])));

        let mut questions = requests.map(PeerMessage::FetchPiece);
        let [left, mut stayed] = questions
            .each_mut()
            .map(|question| export.expect_answer(&mut export.asked.try_lock().unwrap(), question).unwrap());
        drop(left);
        export.catch(me.subnet, NodeSet::only(me.index), &PeerMessage::Snapshots(Vec::new()));
        for question in questions {
            let PeerMessage::FetchPiece(request) = question else { unreachable!() };
            export.catch(me.subnet, NodeSet::only(me.index), &PeerMessage::Piece(source.serve(&request)));
        }

        assert!(stayed.try_recv().unwrap() == expected, "it has got another's answer");
    }
}
