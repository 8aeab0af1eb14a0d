//! The cells on real nodes, against callers who try to be someone else, and calls that race.

use std::time::Duration;

use gatehouse_house::{Holder, Refusal};
use gatehouse_onsale::record::{Account, Verdict};
use gatehouse_onsale::shop::{self, Request, TENANT};
use gatehouse_onsale::trace::{Cell, Op, Trace};
use gatehouse_onsale::{Progress, Script, Stage};
use gatehouse_wallet::Ticket;
use tess_client::{Client, Gateway};
use tess_protocol::manager::{Create, Quotas, Tenant};
use tess_protocol::{CellId, Failure, TenantId, encode};

use crate::VILLAGE;

const ANN: u32 = 0;
const BOB: u32 = 1;
const EVE: u32 = 4;

struct Village {
    stage: Stage,
    gateway: Gateway,
    _out: tempfile::TempDir,
}

impl Village {
    fn open() -> Self {
        let out = tempfile::tempdir().unwrap();
        let script = Script::prepare(Trace::empty(VILLAGE), out.path()).unwrap();
        let set = || Stage::set(&script, Stage::cluster_options(&script)?, out.path(), Progress::Hidden);
        let stage = tokio::task::block_in_place(set).unwrap();
        let options = tess_client::Options { timeout: Duration::from_secs(120), ..Default::default() };
        Self { gateway: Gateway::sharing(stage.shop.verifier.clone(), options), stage, _out: out }
    }

    async fn call(&self, client: &Client, Request { cell, method, args }: Request) -> tess_protocol::Verdict {
        self.gateway.call(client, cell, method, &args).await.unwrap().verdict
    }

    /// They go out together, so a later one runs between the steps of an earlier one.
    async fn at_once(&self, user: u32, ops: &[Op]) -> Vec<Verdict> {
        let client = self.stage.shop.user(user);
        let send = |op| {
            let Request { cell, method, args } = self.stage.shop.request(user, op);
            self.gateway.send(client, client.sign(self.gateway.network().id, cell, method, &args).unwrap())
        };
        let receipts = futures_util::future::try_join_all(ops.iter().map(send)).await.unwrap();
        ops.iter()
            .zip(receipts)
            .map(|(op, receipt)| shop::outcome(&VILLAGE, user, op, &receipt, 0).verdict)
            .collect()
    }

    async fn account(&self, user: u32) -> Account {
        let (client, shelf) = (self.stage.shop.user(user), self.stage.shop.shelf(user, None));
        client.see(
            shelf.cell.subnet,
            self.gateway.newest_certificate(shelf.cell.subnet).await.unwrap().header.height,
        );
        let reading = self.gateway.read_cell(client, shelf.cell, &shelf.keys()).await.unwrap();
        shop::account(&reading.entries[0].1).unwrap()
    }

    /// What Ann's wallet would send to sell her a seat, pass it to Eve, and have it recorded.
    fn inner_steps(&self) -> [Request; 3] {
        let shop = &self.stage.shop;
        let (section, wallet) = (shop.cell(Cell::Section(1)), shop.cell(VILLAGE.wallet_of(EVE)));
        let (holder, ticket) = (Holder::of(&shop.user(ANN).public().0), Ticket { section: 1, seat: 5 });
        [
            Request { cell: section, method: "sell", args: encode(&(ANN, holder, vec![6u32])) },
            Request { cell: section, method: "transfer", args: encode(&(5u32, ANN, EVE, false)) },
            Request { cell: wallet, method: "receive", args: encode(&(ANN, EVE, ticket)) },
        ]
    }
}

fn buy(seats: impl IntoIterator<Item = u32>) -> Op {
    Op::Buy { section: 1, seats: seats.into_iter().collect() }
}

fn give(seat: u32, to: u32) -> Op {
    Op::Give { section: 1, seat, to }
}

fn refused(refusal: Refusal) -> tess_protocol::Verdict {
    tess_protocol::Verdict::Refused(encode(&refusal))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_validly_signed_call_cannot_act_for_another_user() {
    let village = Village::open();
    let shop = &village.stage.shop;
    let (hold, release) =
        (Op::Hold { section: 1, seats: vec![9] }, Op::Release { section: 1, seats: vec![9] });
    assert_eq!(village.at_once(ANN, &[buy([5]), hold]).await, [Verdict::Done, Verdict::Done]);

    for op in [buy([6]), give(5, EVE), Op::Topup { amount: 1 }] {
        assert_eq!(village.call(shop.user(EVE), shop.request(ANN, &op)).await, refused(Refusal::Forbidden));
    }
    village.call(shop.user(EVE), shop.request(ANN, &release)).await;

    assert_eq!(village.at_once(EVE, &[buy([9])]).await, [Verdict::Taken]);
    assert_eq!(village.account(ANN).await, Account { balance: 950, tickets: vec![(1, 5)] });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_client_can_take_an_inner_step_or_the_owners() {
    let village = Village::open();
    let shop = &village.stage.shop;
    let to_wallet = |method, args| Request { cell: shop.cell(Cell::Wallet(0)), method, args };

    for client in [shop.user(ANN), shop.owner()] {
        for step in village.inner_steps() {
            assert_eq!(village.call(client, step).await, refused(Refusal::Forbidden));
        }
    }
    for answer_handler in ["bought", "transferred", "given", "returned", "open"] {
        let verdict = village.call(shop.user(ANN), to_wallet(answer_handler, Vec::new())).await;
        assert_eq!(verdict, tess_protocol::Verdict::Failed(Failure::UnknownMethod));
    }
    let as_ann = encode(&(ANN, vec![Holder::of(&shop.user(EVE).public().0)]));
    assert_eq!(village.call(shop.user(EVE), to_wallet("enrol", as_ann)).await, refused(Refusal::Forbidden));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn no_foreign_cell_can_take_an_inner_step() {
    let village = Village::open();
    let (shop, gateway) = (&village.stage.shop, &village.gateway);
    let (anns_wallet, rival) = (shop.cell(VILLAGE.wallet_of(ANN)), TenantId(TENANT.0 + 1));
    let operator = Client::new(village.stage.cluster.folder().operator().unwrap());
    let tenant = Tenant { name: "rival".into(), owner: shop.user(EVE).public(), quotas: Quotas::default() };
    gateway.manager(&operator, anns_wallet.subnet, TenantId::OPERATOR).admit(rival, tenant).await.unwrap();

    // It has the subnet and the number of Ann's wallet.
    let manager = gateway.manager(shop.user(EVE), anns_wallet.subnet, rival);
    let module = tess_build::build_cell(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/impostor")).unwrap();
    let module = manager.deploy(&module).await.unwrap();
    let create = Create { number: anns_wallet.number, name: None, module, args: Vec::new() };
    let impostor: CellId = manager.create(&create).await.unwrap();

    for Request { cell, method, args } in village.inner_steps() {
        let relay =
            Request { cell: impostor, method: "relay", args: [encode(&(cell, method)), args].concat() };
        assert_eq!(village.call(shop.user(EVE), relay).await, refused(Refusal::Forbidden));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn calls_that_race_cannot_spend_a_ticket_or_the_limit_twice() {
    use Verdict::{Done, Limit, NotOwner};
    let village = Village::open();

    assert_eq!(village.at_once(ANN, &[buy(0..5), buy(5..10), buy(10..13)]).await, [Done, Limit, Done]);
    assert_eq!(
        village.at_once(ANN, &[give(0, BOB), give(0, EVE), give(1, ANN)]).await,
        [Done, NotOwner, Done]
    );

    assert_eq!(village.account(ANN).await.tickets, [1, 2, 3, 4, 10, 11, 12].map(|seat| (1, seat)));
    assert_eq!(village.account(BOB).await.tickets, [(1, 0)]);
    assert_eq!(village.account(EVE).await.tickets, []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn a_party_must_name_seats_that_exist_once_each() {
    let village = Village::open();
    let shop = &village.stage.shop;
    let elsewhere = Op::Buy { section: VILLAGE.sections, seats: vec![0] };

    for op in [buy([]), buy([3, 3]), buy([VILLAGE.seats()]), elsewhere, give(0, VILLAGE.users)] {
        assert_eq!(village.call(shop.user(ANN), shop.request(ANN, &op)).await, refused(Refusal::Invalid));
    }
}
