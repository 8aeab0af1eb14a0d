//! The calls that a running handler makes of its host.

use tess_protocol::{Failure, SubnetId};
use tess_routing::layout::row_bytes;
use tess_routing::{Request, ReturnStack, timer_bytes};

use super::{HostContext, Running, pay_for_disk};
use crate::logs;
use crate::sandbox::{Access, Continuation, Host, Outgoing, Timer};

impl Host for Box<HostContext> {
    fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        self.predictor.note(key);
        self.point_at(key);
        let is_shown = self.hidden_map_of(key).is_none();
        self.ctx.state.get(&self.key).filter(|_| is_shown)
    }

    fn seek(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(&[u8], &[u8])> {
        self.check_fence(start);
        let (near, far) = if is_backwards { (end, start) } else { (start, end) };
        self.point_past_the_fence(near);
        let prefix_len = self.running().prefix_len;
        let far = [&self.key[..prefix_len], far].concat();
        if !self.hidden.is_empty() {
            self.skip_hidden_maps(&far, is_backwards);
        }
        if let Some(cell) = self.payer()
            && let Some(found) = self.seek_towards(&far, is_backwards).map(|(key, _)| key.to_vec())
        {
            pay_for_disk(&mut self.ctx, cell.tenant, |it| it.fetch_key(cell, &found));
        }
        self.levels_before = self.ctx.state.levels_descended();
        self.seek_towards(&far, is_backwards).map(|(key, value)| (&key[prefix_len..], value))
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), Failure> {
        self.point_at(key);
        if let Some(map) = self.hidden_map_of(key) {
            return Err(Failure::Trapped(format!(
                "it writes under `{map}`, where an upgrade keeps its spare copy of a map"
            )));
        }
        let before = self.journal_old_value();
        self.resize(before, row_bytes(&self.key, value))?;
        self.levels_before = self.ctx.state.levels_descended();
        self.ctx.state.put(&self.key, value);
        // The nodes that a write makes are in memory, and took no read.
        if let Some(cell) = self.payer() {
            self.ctx.fetch_key(cell, &self.key);
        }
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) {
        self.point_at(key);
        if self.hidden_map_of(key).is_some() {
            self.replaced_bytes = 0;
            return;
        }
        let before = self.journal_old_value();
        self.running().added_bytes -= before as i64;
        self.levels_before = self.ctx.state.levels_descended();
        self.ctx.state.delete(&self.key);
    }

    fn send(&mut self, call: Outgoing) -> bool {
        let has_room = self.has_room(call.to.subnet);
        if has_room {
            let handle = self.running().handle;
            if !self.ctx.has_room(handle, call.to.subnet) {
                let subnet = self.ctx.router().destination(call.to.subnet);
                self.running().overdraft.spend(subnet);
            }
            self.ctx.occupy(handle, call.to.subnet, &ReturnStack::default());
            self.check_fence(&[]);
            self.callees.push(call.callee);
            self.sends.push(call.into());
        }
        has_room
    }

    fn has_room(&mut self, subnet: SubnetId) -> bool {
        let Running { handle, overdraft, .. } = self.running.as_ref().expect("a handler has begun");
        let has_room = self.ctx.has_room(*handle, subnet) || overdraft.allows(self.ctx.router(), subnet);
        if !has_room {
            self.running().refused = Some(subnet);
        }
        has_room
    }

    fn set_timer(&mut self, timer: Timer) -> Result<(), Failure> {
        self.resize(0, timer_bytes(&timer.handler, &timer.args))?;
        self.check_fence(&[]);
        self.timers.push(timer);
        Ok(())
    }

    fn new_id(&mut self, purpose: &[u8]) -> Result<[u8; 16], Failure> {
        self.ids.make(purpose)
    }

    fn forget_call(&mut self) {
        self.ids.forget_call();
    }

    fn log(&mut self, text: &str) {
        if self.lines.len() as u64 == logs::LINES_MAX {
            self.lines.pop_front();
        }
        self.lines.push_back(text.into());
    }

    fn last_access(&self) -> Access {
        let levels = self.ctx.state.levels_descended() - self.levels_before;
        Access { levels, replaced_bytes: self.replaced_bytes }
    }
}

impl From<Outgoing> for Request {
    fn from(Outgoing { to, method, args, then, .. }: Outgoing) -> Self {
        let (handler, context) =
            then.map(|Continuation { handler, context }| (handler, context)).unwrap_or_default();
        Self { to, method: method.into(), args, handler: handler.into(), context }
    }
}
