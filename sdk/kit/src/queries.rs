//! A cell's queries, run as a client runs them.

use borsh::BorshDeserialize;
use tess_cell::Call;
use tess_execution::query::{Circumstances, Query, QueryModule, Rows, Wanted};
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::{Verdict, decode};

use crate::{Net, No, Outcome, User, address};

impl Net {
    /// Runs a `#[query]` on the newest block's state, as in `net.query(&ann, best::call(show, &4))`. It makes no block.
    #[track_caller]
    pub fn query<R: BorshDeserialize, E: BorshDeserialize>(
        &mut self,
        user: &User,
        call: Call<R, E>,
    ) -> Outcome<R, E> {
        let (cell, method, args) = call.into_parts();
        let query = Query { cell: address(cell), method: method.into(), args };
        let subnet = self.subnet(cell.subnet);
        let (state, block) = (&mut subnet.state, &subnet.summary.block);
        let mut row = state.get(&keys::cell(query.cell)).expect("there is no such cell");
        let CellSummary { seq, module } = CellSummary::deserialize(&mut row).expect("a row begins with that");
        let wasm = &*tess_execution::modules::read(state, query.cell.tenant, &module);
        let module = QueryModule::compile(wasm).and_then(|module| module.check(&query).map(|()| module));
        let module = module.unwrap_or_else(|error| panic!("{error}"));

        let at = Circumstances { caller: user.0.public(), time: block.time, height: block.height, seq };
        let (mut rows, store) = (Rows::default(), keys::cell_store(query.cell));
        loop {
            let missed = match module.run(&query, at, &mut rows) {
                Ok(Verdict::Replied(reply)) => return Ok(decode(&reply).expect("the reply has another type")),
                Ok(Verdict::Refused(why)) => {
                    return Err(No::Refused(decode(&why).expect("the refusal has another type")));
                }
                Ok(Verdict::Failed(failure)) => return Err(No::Failed(failure)),
                Ok(Verdict::Accepted) => unreachable!("a query ends at once"),
                Err(missed) => missed,
            };
            for Wanted { range, .. } in missed {
                let [start, end] = [&range.start, &range.end].map(|key| keys::cell_data(query.cell, key));
                let mut left = KeyRange { start, end, ..range };
                let next = || {
                    let (key, value) = state.seek(&left.start, &left.end, left.limit.is_backwards)?;
                    left = left.after(key);
                    Some((key[store.len()..].to_vec(), value.to_vec()))
                };
                let found = Vec::from_iter(std::iter::from_fn(next).take(range.limit.entries as usize));
                let is_whole = found.len() < range.limit.entries as usize;
                rows.add(&range, found, is_whole);
            }
        }
    }
}
