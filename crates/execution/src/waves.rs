//! **`groups.waves`.** Runs groups of one tenant's cells side by side, and passes their messages on between waves.
//!
//! In a *wave* each group follows `gas.fair`, with at most a quarter of the turn's gas, and begins its
//! backlogs at a cell that the height picks. Messages reach another group in the next wave, and anywhere else
//! when the turn ends. Waves go on while there are gas and work.
//!
//! **`groups.gas`.** Gas stands for time, so a wave counts as its costliest group and 50,000 more. Each group
//! costs 50,000, and pays for its own instances, with 24 MiB in place of 192. So neither limits nor one
//! cell's gas depend on the width.

use std::collections::BTreeSet;
use std::sync::Arc;

use tess_failpoints::{Failpoint, probe};
use tess_protocol::manager::Width;
use tess_routing::TenantCalls;
use tess_state::{Pool, State};

use crate::host_context::HostContext;
use crate::pool::{Task, ThreadPool};
use crate::runner::Runner;
use crate::sandbox::Sandbox;
use crate::scheduler::Scheduler;
use crate::trace;

/// Of less gas than this, making the groups would take most.
const GROUPS_GAS_MIN: u64 = 800_000;
/// A wave has at most this part of a turn's gas, so that one busy group does not keep the others' messages from moving.
const WAVE_GAS_DIVISOR: u64 = 4;
/// For fewer messages than this, waking the threads takes longer than it saves. No result depends on it.
const THREADED_MESSAGES_MIN: usize = 32;

/// What running groups needs from block to block.
pub(crate) struct Waves {
    /// One for each group, and not for each thread, since instances decide gas (rule `gas.instance`).
    sandboxes: Vec<Sandbox<Box<HostContext>>>,
    pool: Arc<ThreadPool>,
    pub(crate) threads_max: usize,
}

struct Group<'a> {
    runner: Runner<'a>,
    /// Until its first wave.
    calls: Option<TenantCalls<'a>>,
    scheduler: Scheduler<'a>,
}

impl Group<'_> {
    fn run_wave(&mut self, gas: u64) {
        let ctx = self.runner.ctx();
        let end = ctx.gas_used() + gas;
        if let Some(calls) = self.calls.take() {
            ctx.accept_calls(&calls);
            self.scheduler = Scheduler::with_backlogs(ctx);
        }
        ctx.take_mail();
        // Rule `gas.block`.
        let gas_max = end.max(ctx.gas_used() + gas.div_ceil(2));
        self.scheduler.run(&mut self.runner, gas_max);
    }

    fn has_work_left(&mut self) -> bool {
        self.calls.is_some() || (self.scheduler.has_work() && self.runner.ctx().has_room_for_replies())
    }
}

impl Waves {
    pub(crate) fn new() -> Self {
        let threads_max = std::thread::available_parallelism().map_or(1, usize::from);
        Self { sandboxes: Vec::new(), pool: Arc::new(ThreadPool::new(1)), threads_max }
    }

    /// Call it before each block. The state hashes on the same threads.
    pub(crate) fn prepare(&mut self, width: Width, sandbox: &Sandbox<Box<HostContext>>, state: &mut State) {
        let threads = self.threads_max.min(width.cores.into());
        if self.pool.threads() != threads {
            self.pool = Arc::new(ThreadPool::new(threads));
        }
        state.set_pool(self.pool.clone());
        // Otherwise groups that seldom run would keep the code of evicted modules.
        self.sandboxes.iter_mut().for_each(|it| it.mirror(sandbox));
    }

    /// Takes the tenant's calls, and runs its cells in groups until the block has used about `gas` more.
    pub(crate) fn run(&mut self, runner: &mut Runner, mut calls: TenantCalls, gas: u64) {
        let (tenant, end) = (calls.tenant, runner.ctx().gas_used() + gas);
        let parts = if gas < GROUPS_GAS_MIN { Vec::new() } else { runner.ctx().split(&calls) };
        let count = parts.len();
        if count == 0 {
            return runner.ctx().accept_calls(&calls);
        }
        probe!("groups: a tenant has a wide turn");
        self.sandboxes.resize_with(count.max(self.sandboxes.len()), Sandbox::for_group);
        let mut groups = Vec::new();
        for ((ctx, calls), sandbox) in parts.into_iter().zip(&mut self.sandboxes) {
            sandbox.mirror(runner.sandbox);
            let runner = Runner::new(runner.network, sandbox, None, ctx);
            groups.push(Group { runner, calls: Some(calls), scheduler: Scheduler::default() });
        }

        let (ctx, mut is_last) = (runner.ctx(), false);
        while !is_last {
            let wave_gas = end.saturating_sub(ctx.gas_used()).min(gas.div_ceil(WAVE_GAS_DIVISOR));
            let mail: usize = groups.iter_mut().map(|group| group.runner.ctx().mail_len()).sum();
            let has_work_left = groups.iter_mut().any(Group::has_work_left);
            is_last = groups[0].calls.is_none() && (wave_gas == 0 || (mail == 0 && !has_work_left));
            let tasks = groups.iter_mut().map(|group| -> Task {
                Box::new(
                    move || if is_last { group.runner.ctx().close_group() } else { group.run_wave(wave_gas) },
                )
            });
            if is_last || has_work_left || mail >= THREADED_MESSAGES_MIN || Failpoint::TinyGroups.is_set() {
                self.pool.run_all(tasks.collect());
            } else {
                tasks.for_each(|task| task());
            }
            for (call, step) in groups.iter_mut().flat_map(|group| group.runner.traced.drain(..)) {
                trace::write(ctx, call, step);
            }
            ctx.end_wave(tenant, &mut Vec::from_iter(groups.iter_mut().map(|group| group.runner.ctx())));
        }

        ctx.join(groups.into_iter().map(|group| group.runner.into_context()).collect(), &mut calls);
        ctx.accept_calls(&calls);
        let modules = BTreeSet::from_iter(self.sandboxes[..count].iter().flat_map(Sandbox::ready_modules));
        modules.into_iter().for_each(|module| runner.note_use(tenant, module));
    }
}
