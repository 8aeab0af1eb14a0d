//! The calls that the last run left open. None is sent until a reading shows that no restore has lost it.

use std::rc::Rc;

use futures_util::future::join_all;
use hyper::StatusCode;
use tess_protocol::CellId;
use tokio::sync::watch;
use tokio::task;
use tokio::time::timeout;

use super::place::{Place, until_read};
use super::{Calls, Purpose};
use crate::answer::Answer;
use crate::interrupted;
use crate::store::OpenCall;

impl Calls {
    /// Their keys are known at once. The client hears of the calls before it signs any other for the cell, and so signs past them.
    pub(super) fn resume_cell(self: &Rc<Self>, cell: CellId, left: Vec<OpenCall>) {
        let place =
            |open: &OpenCall| self.place(open.key.clone(), cell, self.rooms.take(cell, Purpose::Request));
        let (calls, places) = (self.clone(), Vec::from_iter(left.iter().map(place)));
        self.resuming.borrow_mut().insert(cell, watch::Sender::new(()));
        task::spawn_local(async move {
            let lost = if calls.lost.keeps_calls {
                let tell =
                    || places.iter().zip(&left).for_each(|(it, open)| it.tell(interrupted::unchecked(open)));
                let read = async || interrupted::find_lost(&calls.session, cell, &left).await.ok();
                until_read(calls.session.pool.timeout(), read, tell).await
            } else {
                vec![false; left.len()]
            };
            let (lost, others): (Vec<_>, Vec<_>) =
                places.into_iter().zip(left).zip(lost).partition(|it| it.1);
            join_all(lost.into_iter().map(async |((place, open), _)| place.set_aside(open).await)).await;
            for ((place, open), _) in others {
                calls.send_again(place, open);
            }
            calls.resuming.borrow_mut().remove(&cell);
        });
    }

    fn send_again(&self, place: Place, mut open: OpenCall) {
        let sent = self.send(&open);
        task::spawn_local(async move {
            let described = place.calls.cells.describe(&open.call.cell().to_string()).await.ok();
            open.may_make_ids = described.as_ref().is_none_or(|it| it.module.may_make_ids);
            let method = described.and_then(|it| it.module.methods.get(open.call.method()).cloned());
            place.finish(open, method, sent).await;
        });
    }

    pub(super) async fn await_resumption(&self, cell: CellId) -> Result<(), Answer> {
        let Some(mut ended) = self.resuming.borrow().get(&cell).map(watch::Sender::subscribe) else {
            return Ok(());
        };
        timeout(self.session.pool.timeout(), ended.changed()).await.map(drop).map_err(|_| {
            let why = format!("nothing was sent, because subnet {} cannot be read", cell.subnet);
            Answer::error(StatusCode::SERVICE_UNAVAILABLE, why)
        })
    }
}
