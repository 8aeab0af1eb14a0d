//! What goes inside the shell: the real replica, on a frail disk, behind a liar that is honest until ordered.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use tess_disk::Disk;
use tess_liar::{Coalition, CostlyCall, Liar, Lie, Strategy};
use tess_node::{Build, Opened, Sabotage};
use tess_protocol::api::Status;
use tess_protocol::{Height, Time};
use tess_replica::{Config, Core, Effect, Input, Replica};

use crate::FrailDisk;

#[derive(Default)]
pub struct Rogue {
    lie: Arc<Mutex<Option<Lie>>>,
    fail_syncs: Arc<AtomicBool>,
    miscompute: Cell<bool>,
    other_rules: Cell<bool>,
}

impl Build for Rogue {
    fn open(&self, config: Config, disk: Arc<dyn Disk>, now: Time) -> Result<Opened> {
        let (network, identity) = (config.network.clone(), config.identity.clone());
        let disk = Arc::new(FrailDisk::new(disk, self.fail_syncs.clone()));
        let key_store = config.key_store.clone();
        let (replica, mut workers) = tess_replica::open(config, disk, now)?;
        if self.miscompute.get() {
            workers = tess_liar::miscompute_from(Height::GENESIS, 1, workers);
        }
        if self.other_rules.get() {
            workers = tess_liar::follow_other_rules_from(Height::GENESIS, workers);
        }
        let costly_call =
            CostlyCall { cell: tess_node::Lie::costly_cell(identity.node.subnet), method: "burn" };
        let liar = Liar::new(replica, &network, identity, key_store);
        Ok((Box::new(Ordered { liar, lie: self.lie.clone(), costly_call }), workers))
    }

    fn sabotage(&self, sabotage: Sabotage) -> Result<()> {
        self.fail_syncs.store(sabotage.fail_syncs, Ordering::Relaxed);
        self.miscompute.set(sabotage.miscompute);
        self.other_rules.set(sabotage.other_rules);
        let adaptive =
            |strategy| Lie::Adaptive(Coalition { members: sabotage.coalition, strategy, costly_call: None });
        *self.lie.lock().expect("a panic ends the process") = sabotage.lie.map(|lie| match lie {
            tess_node::Lie::Equivocate => Lie::Equivocate,
            tess_node::Lie::Mute => Lie::Mute,
            tess_node::Lie::Corrupt => Lie::Corrupt,
            tess_node::Lie::Echo => Lie::Echo,
            tess_node::Lie::Capture => adaptive(Strategy::CAPTURE),
            tess_node::Lie::Stall => adaptive(Strategy::STALL),
            tess_node::Lie::Freeze => adaptive(Strategy::FREEZE),
            tess_node::Lie::Withhold => adaptive(Strategy::WITHHOLD),
            tess_node::Lie::Flood => adaptive(Strategy::FLOOD),
            tess_node::Lie::Stuff => adaptive(Strategy::STUFF),
            tess_node::Lie::Pad => adaptive(Strategy::PAD),
            tess_node::Lie::Choke => adaptive(Strategy::CHOKE),
            tess_node::Lie::Slander => adaptive(Strategy::SLANDER),
            tess_node::Lie::Fill => adaptive(Strategy::FILL),
            tess_node::Lie::Crumbs => adaptive(Strategy::CRUMBS),
            tess_node::Lie::Censor => adaptive(Strategy::CENSOR),
            tess_node::Lie::Clog => adaptive(Strategy::CLOG),
            tess_node::Lie::Bulk => adaptive(Strategy::BULK),
            tess_node::Lie::Starve => adaptive(Strategy::STARVE),
            tess_node::Lie::Brim => adaptive(Strategy::BRIM),
        });
        Ok(())
    }
}

/// A liar that looks at its latest orders before each move.
struct Ordered {
    liar: Liar<Replica>,
    lie: Arc<Mutex<Option<Lie>>>,
    costly_call: CostlyCall,
}

impl Ordered {
    fn obey(&mut self) {
        let mut lie = *self.lie.lock().expect("a panic ends the process");
        if let Some(Lie::Adaptive(coalition)) = &mut lie {
            coalition.costly_call = Some(self.costly_call);
        }
        self.liar.lie(lie);
    }
}

impl Core for Ordered {
    fn poll_delay(&self, input: &Input) -> std::time::Duration {
        self.liar.poll_delay(input)
    }

    fn is_yielding(&self) -> bool {
        self.liar.is_yielding()
    }

    fn tick(&self) -> std::time::Duration {
        self.liar.tick()
    }

    fn handle(&mut self, now: Time, input: Input) {
        self.obey();
        self.liar.handle(now, input);
    }

    fn poll(&mut self, now: Time) -> Vec<Effect> {
        self.obey();
        self.liar.poll(now)
    }

    fn deadline(&self) -> Time {
        self.liar.deadline()
    }

    fn ready_for(&self, peer: tess_protocol::NodeId) -> Time {
        self.liar.ready_for(peer)
    }

    fn status(&self, now: Time) -> Status {
        self.liar.status(now)
    }

    fn take_proofs(&mut self) -> Option<Box<dyn tess_replica::Proofs>> {
        self.liar.take_proofs()
    }
}
