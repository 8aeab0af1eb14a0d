//! The task that gives one subnet's dispatcher a clock and sockets.

use std::collections::VecDeque;
use std::mem;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use borsh::BorshSerialize;
use parking_lot::Mutex;
use tess_protocol::api::Request;
use tess_protocol::limits::{FRAME_REQUESTS_MAX, FRAME_STATUS_REQUESTS_MAX};
use tess_protocol::{NodeIndex, Time};
use tokio::sync::mpsc;
use tokio::time::sleep_until;

use crate::SourceState;
use crate::clock;
use crate::dispatch::{BlockClock, Dispatcher, Job};
use crate::link::{Event, Frame, Link};
use crate::link_budget::PoolBudget;

/// When this many frames wait to be verified, the links stop reading.
const EVENTS_QUEUED_MAX: usize = 64;
/// A frame is closed once it passes this. With the largest call on top, it is still a legal one.
const FRAME_BYTES: usize = 256 * 1024;
const IDLE_WAKE: Duration = Duration::from_secs(60);
/// How often spare gateways can be given places.
const SPARES_TURN: Duration = Duration::from_secs(1);

pub(crate) struct Order {
    pub(crate) job: Job,
    pub(crate) timeout: Duration,
}

/// The dispatcher's clock as of its last response, and the moment from which its local times count.
pub(crate) type SharedClock = Arc<Mutex<Option<(Instant, BlockClock)>>>;

struct ConnectionDriver {
    dispatcher: Dispatcher,
    clock: SharedClock,
    states: Arc<[SourceState]>,
    /// The server in each of the dispatcher's places, as an index of `states`.
    places: Vec<usize>,
    /// The servers that have no place, the longest waiting first.
    spares: VecDeque<usize>,
    /// How many turns the spares have had, and when the next is due.
    spares_turn: (usize, Time),
    /// One for each place. Each is opened when it is first needed.
    links: Vec<Option<Link>>,
    events: mpsc::Sender<(usize, Event)>,
    budget: Arc<PoolBudget>,
    linger: Duration,
    epoch: Instant,
    /// Until then requests gather, so that under load a frame carries many. After a lull the first leaves at once.
    lingers_until: Time,
}

/// The task ends when every sender is gone and its work is done.
pub(crate) fn spawn(
    dispatcher: Dispatcher,
    clock: SharedClock,
    places: usize,
    states: Arc<[SourceState]>,
    budget: Arc<PoolBudget>,
    linger: Duration,
) -> mpsc::UnboundedSender<Order> {
    let (sender, orders) = mpsc::unbounded_channel();
    let (events, inbox) = mpsc::channel(EVENTS_QUEUED_MAX);
    let connection_driver = ConnectionDriver {
        dispatcher,
        clock,
        places: (0..places).collect(),
        spares: (places..states.len()).collect(),
        spares_turn: (0, Time::default() + SPARES_TURN),
        links: (0..places).map(|_| None).collect(),
        states,
        events,
        budget,
        linger,
        epoch: clock::now(),
        lingers_until: Time::default(),
    };
    tokio::spawn(connection_driver.run(orders, inbox));
    sender
}

impl ConnectionDriver {
    async fn run(
        mut self,
        mut orders: mpsc::UnboundedReceiver<Order>,
        mut inbox: mpsc::Receiver<(usize, Event)>,
    ) {
        let mut alarm = pin!(sleep_until(clock::for_timers(self.epoch)));
        loop {
            let expects_orders = !(orders.is_closed() && orders.is_empty());
            if !expects_orders && self.dispatcher.is_idle() {
                return;
            }
            // Not listening for more orders while some wait to be sent spares their senders a wake-up each.
            let now = self.now();
            let is_lingering = self.dispatcher.outboxes().next().is_some();
            let wake =
                if is_lingering { self.lingers_until } else { self.deadline().max(self.lingers_until) };
            let wake = clock::for_timers(self.epoch + Duration::from_micros(wake.min(now + IDLE_WAKE).0));
            if alarm.deadline() != wake {
                alarm.as_mut().reset(wake);
            }
            let takes_orders = expects_orders && !is_lingering;
            tokio::select! {
                Some((server, event)) = inbox.recv() => self.handle(server, event),
                order = orders.recv(), if takes_orders => order.into_iter().for_each(|order| self.submit(order)),
                () = &mut alarm => {}
            }

            // Answers before timers, or a stall in this process would be blamed on the replicas.
            for _ in 0..inbox.len() {
                if let Ok((server, event)) = inbox.try_recv() {
                    self.handle(server, event);
                }
            }
            let now = self.now();
            if now >= self.lingers_until {
                for _ in 0..orders.len() {
                    if let Ok(Order { job, timeout }) = orders.try_recv() {
                        self.dispatcher.submit(now, job, now + timeout);
                    }
                }
                self.dispatcher.tick(now);
                self.give_spares_a_turn(now);
                self.flush(now);
            }
        }
    }

    fn submit(&mut self, Order { job, timeout }: Order) {
        let now = self.now();
        self.dispatcher.submit(now, job, now + timeout);
    }

    fn deadline(&self) -> Time {
        let has_no_turns = self.spares.is_empty() || self.dispatcher.is_idle();
        self.dispatcher.deadline().min(if has_no_turns { Time::NEVER } else { self.spares_turn.1 })
    }

    fn give_spares_a_turn(&mut self, now: Time) {
        let (turn, due) = self.spares_turn;
        if self.spares.is_empty() || now < due {
            return;
        }
        self.spares_turn = (turn + 1, now + SPARES_TURN);
        for place in self.dispatcher.places_to_vacate(now, turn).iter() {
            let (index, Some(spare)) = (usize::from(place.0), self.spares.pop_front()) else { return };
            self.spares.push_back(mem::replace(&mut self.places[index], spare));
            self.links[index] = None;
            self.dispatcher.replaced(now, place);
        }
        self.dispatcher.search_for_a_good_gateway(now, turn);
    }

    fn handle(&mut self, server: usize, event: Event) {
        // It may have lost its place while the event waited.
        let Some(place) = self.places.iter().position(|holder| *holder == server) else { return };
        let (now, replica, state) = (self.now(), NodeIndex(place as u8), &self.states[server]);
        match event {
            Event::Connected => self.dispatcher.connected(replica),
            Event::Disconnected(reason) => {
                self.dispatcher.last_cause = crate::Cause::new(&state.address(), &reason);
                state.failed(&reason);
                self.dispatcher.disconnected(now, replica);
            }
            Event::Replaced => self.dispatcher.replaced(now, replica),
            Event::Responses(responses) => {
                state.answered();
                if responses.iter().any(crate::members::is_unavailable) {
                    state.doubt_seat();
                }
                self.dispatcher.prefetch_for(&responses);
                let lies = responses.into_iter().filter_map(|it| self.dispatcher.receive(now, replica, it));
                lies.for_each(|invalid| state.lied(&invalid));
                *self.clock.lock() = Some((self.epoch, self.dispatcher.clock));
            }
        }
    }

    fn flush(&mut self, now: Time) {
        let linger = self.linger.max(self.dispatcher.linger());
        for (replica, requests) in self.dispatcher.outboxes() {
            let index = usize::from(replica.0);
            let server = self.places[index];
            let open = || Link::open(server, self.states.clone(), self.events.clone(), self.budget.clone());
            let link = self.links[index].get_or_insert_with(open);
            let mut rest = requests.as_slice();
            while !rest.is_empty() {
                link.send(take_frame(&mut rest));
            }
            requests.clear();
            self.lingers_until = now + linger;
        }
    }

    fn now(&self) -> Time {
        Time::default() + (clock::now() - self.epoch)
    }
}

/// Encodes as many requests as make one frame, as a Borsh `Vec`.
fn take_frame(requests: &mut &[Request]) -> Frame {
    let mut frame = Vec::with_capacity(FRAME_BYTES.min(requests.len() * 192));
    let mut count = 0u32;
    frame.extend(count.to_le_bytes());
    let (mut statuses, mut asks) = (0, 0);
    while frame.len() < FRAME_BYTES
        && (count as usize) < FRAME_REQUESTS_MAX
        && statuses < FRAME_STATUS_REQUESTS_MAX
        && let Some(request) = requests.split_off_first()
    {
        statuses += usize::from(matches!(request, Request::Status(_)));
        asks += u64::from(!matches!(request, Request::Unsubscribe(_) | Request::Hints));
        request.serialize(&mut frame).expect("writing to memory cannot fail");
        count += 1;
    }
    frame[..4].copy_from_slice(&count.to_le_bytes());
    (frame.into(), asks)
}
