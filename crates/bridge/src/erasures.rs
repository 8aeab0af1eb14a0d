//! Requests to destroy sealing keys. Each must read the whole keyring, so those that wait share one reading, on one thread.
//! They then hold up nothing else that needs a thread, however many there are, and a repeat adds no work.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, VecDeque};
use std::io;
use std::rc::Rc;

use hyper::StatusCode;
use serde_json::json;
use tess_client::Keyring;
use tess_threads::run_blocking;
use tokio::sync::watch;
use tokio::task;

use super::answer::Answer;

/// Each takes several syncs, and all of a batch are answered at its end.
const BATCH_MAX: usize = 128;
const WAITING_MAX: usize = 1 << 16;

#[derive(Default)]
pub(super) struct Erasures {
    /// The persons whose batch has not begun, in the order in which they were asked for.
    queue: RefCell<VecDeque<String>>,
    answers: RefCell<HashMap<String, watch::Sender<Option<Answer>>>>,
    is_working: Cell<bool>,
}

impl Erasures {
    /// The erasure goes on even if this is dropped.
    pub(super) async fn destroy(self: &Rc<Self>, keyring: Keyring, person: String) -> Answer {
        if self.queue.borrow().len() >= WAITING_MAX {
            return Answer::error(
                StatusCode::SERVICE_UNAVAILABLE,
                "too many erasures are waiting, so ask again",
            );
        }
        let enqueue = |person: &String| {
            self.queue.borrow_mut().push_back(person.clone());
            watch::Sender::new(None)
        };
        let mut answer = self.answers.borrow_mut().entry(person).or_insert_with_key(enqueue).subscribe();
        if !self.is_working.replace(true) {
            task::spawn_local(self.clone().work(keyring));
        }
        _ = answer.changed().await;
        answer.borrow().clone().expect("each person of a batch is answered")
    }

    async fn work(self: Rc<Self>, keyring: Keyring) {
        while let count @ 1.. = self.batch_size() {
            let (persons, keyring) =
                (Vec::from_iter(self.queue.borrow_mut().drain(..count)), keyring.clone());
            // A request that comes from now on is for the next batch, since the person may have a new key by then.
            let senders = Vec::from_iter(persons.iter().flat_map(|it| self.answers.borrow_mut().remove(it)));
            let answers = run_blocking(move || destroy_each(&keyring, &persons)).await;
            senders
                .into_iter()
                .zip(answers)
                .for_each(|(sender, answer)| _ = sender.send_replace(Some(answer)));
        }
        self.is_working.set(false);
    }

    fn batch_size(&self) -> usize {
        self.queue.borrow().len().min(BATCH_MAX)
    }
}

fn destroy_each(keyring: &Keyring, persons: &[String]) -> Vec<Answer> {
    let answer = |(person, had_key): (&String, io::Result<bool>)| match had_key {
        Ok(had_key) => Answer::new(StatusCode::OK, &json!({ "person": person, "destroyed": had_key })),
        Err(error) => Answer::of_sealing(error.into()),
    };
    match keyring.destroy_each(&Vec::from_iter(persons.iter().map(String::as_str))) {
        Ok(results) => persons.iter().zip(results).map(answer).collect(),
        Err(error) => vec![Answer::of_sealing(error.into()); persons.len()],
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use futures_util::future::join_all;
    use tess_protocol::TenantId;
    use tokio::task::LocalSet;

    use super::*;

    /// Bug 4221. Each person is asked for twice, and a second erasure would find no key.
    #[tokio::test]
    async fn a_crowd_of_erasures_is_answered_each_for_itself_and_a_repeat_shares_its_first() {
        let folder = tempfile::tempdir().unwrap();
        let (keyring, erasures) = (Keyring::at(folder.path(), TenantId(1)), Rc::<Erasures>::default());
        let persons = Vec::from_iter((0..BATCH_MAX + 2).map(|it| it.to_string()));
        keyring.keys_of(&BTreeSet::from_iter(persons.iter().map(String::as_str).chain(["kept"]))).unwrap();

        let asked =
            persons.iter().flat_map(|it| [it, it]).map(|it| erasures.destroy(keyring.clone(), it.clone()));
        let answers = LocalSet::new().run_until(join_all(asked)).await;

        for (person, answer) in persons.iter().flat_map(|it| [it, it]).zip(answers) {
            assert_eq!(answer.json.trim(), json!({ "person": person, "destroyed": true }).to_string());
        }
        assert_eq!(Vec::from_iter(keyring.persons().unwrap().into_iter().map(Result::unwrap)), ["kept"]);
    }
}
