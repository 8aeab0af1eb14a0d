use super::*;

fn table(connections_max: usize, idle_before_eviction: Duration) -> Rc<ConnectionTable> {
    let reserved = vec![[10, 0, 0, 99].into()];
    ConnectionTable::new(Limits {
        connections_max,
        memory_bytes_max: 1000,
        idle_before_eviction,
        reserved,
        reserved_places: Limits::RESERVED_PLACES,
        queues_handshakes: true,
    })
}

fn try_connect(table: &Rc<ConnectionTable>, host: u8) -> Option<Rc<Connection>> {
    table.admit(([10, 0, 0, host], 1).into())
}

fn connect(table: &Rc<ConnectionTable>, host: u8) -> Rc<Connection> {
    try_connect(table, host).unwrap()
}

fn establish(table: &Rc<ConnectionTable>, host: u8) -> Rc<Connection> {
    let connection = connect(table, host);
    connection.note_activity();
    connection
}

#[tokio::test(flavor = "local")]
async fn a_new_connection_outlasts_a_quarter_of_the_table_in_arrivals_however_busy_the_others_are() {
    let table = table(100, Duration::ZERO);
    let holders: Vec<_> = (0..100).map(|_| establish(&table, 1)).collect();

    let newcomer = connect(&table, 1);
    for _ in 0..25 {
        holders.iter().for_each(|holder| holder.note_activity());
        connect(&table, 1);
    }

    assert!(newcomer.is_open() && table.open_connections() == 100);
}

#[tokio::test(flavor = "local")]
async fn an_address_with_many_connections_loses_its_own_first() {
    let table = table(1000, Duration::ZERO);
    let lone = establish(&table, 2);
    (0..999).for_each(|_| drop(establish(&table, 1)));
    std::thread::sleep(Duration::from_millis(20));

    (0..100).for_each(|_| drop(establish(&table, 1)));

    assert!(lone.is_open() && table.evicted_connections() == 100);
}

#[tokio::test(flavor = "local")]
async fn a_reserved_address_has_places_that_nobody_else_can_take() {
    let table = table(4, Duration::ZERO);
    let gateway: Vec<_> = (0..=Limits::RESERVED_PLACES).map(|_| establish(&table, 99)).collect();
    let _held = MemoryCharge::new(&gateway[0], 5000);

    (0..50).for_each(|host| drop(establish(&table, host)));

    let open = gateway.iter().filter(|connection| connection.is_open()).count();
    assert_eq!(open, Limits::RESERVED_PLACES as usize);
}

#[tokio::test(flavor = "local")]
async fn a_table_full_of_active_connections_can_refuse_and_still_stays_bounded() {
    let table = table(4, Duration::from_secs(3600));
    let active: Vec<_> = (0..4).map(|_| establish(&table, 1)).collect();

    assert!((0..1000).all(|_| try_connect(&table, 2).is_none()));

    assert!(active.iter().all(|connection| connection.is_open()));
    assert_eq!(table.open_connections(), 4);
}

#[tokio::test(flavor = "local")]
async fn one_address_cannot_keep_others_out_by_holding_every_place() {
    let table = table(1000, Duration::from_secs(300));
    let holders: Vec<_> = (0..1000).map(|_| establish(&table, 1)).collect();
    holders.iter().for_each(|it| it.active_at.update(|at| at - Duration::from_secs(1)));

    assert!(try_connect(&table, 1).is_none() && try_connect(&table, 2).is_some());
}

#[tokio::test(flavor = "local")]
async fn a_spare_connection_gives_way_before_any_that_has_made_a_request() {
    let table = table(10, Duration::ZERO);
    let used: Vec<_> = (0..9).map(|host| establish(&table, host)).collect();
    let spare = connect(&table, 9);
    used.iter().chain([&spare]).for_each(|it| it.active_at.update(|at| at - HANDSHAKE_TIMEOUT));

    connect(&table, 10);

    assert!(!spare.is_open() && used.iter().all(|it| it.is_open()));
}

#[tokio::test(flavor = "local")]
async fn an_address_that_fills_the_memory_loses_its_own_connections_however_young_and_small() {
    let table = table(1000, Duration::ZERO);
    let honest = establish(&table, 1);
    let _held = MemoryCharge::new(&honest, 100);

    let _hoard = Vec::from_iter((0..500).map(|_| MemoryCharge::new(&connect(&table, 2), 10)));

    assert!(honest.is_open() && table.memory_bytes() <= 1000);
}

#[tokio::test(flavor = "local")]
async fn all_ports_fit_into_the_files_with_their_reserved_places() {
    for files in [100, 700, 5000] {
        let mut ports = [4096, 512, 256].map(|places| table(places, Duration::ZERO).limits.clone());
        ports[1].reserved = (0..200).map(|host| [10, 0, 1, host].into()).collect();

        assert!(Limits::fit_into(files, &mut ports.each_mut()));

        assert!((files / 2..=files).contains(&ports.iter().map(Limits::files).sum()), "{ports:?}");
    }
}

#[tokio::test(flavor = "local")]
async fn memory_is_taken_back_from_whoever_has_held_much_for_longest() {
    let table = table(10, Duration::ZERO);
    let [small, slow, large] = [1, 2, 3].map(|host| establish(&table, host));

    let charges = [(&small, 10), (&slow, 400), (&large, 600)].map(|(it, bytes)| MemoryCharge::new(it, bytes));

    assert!(small.is_open() && !slow.is_open() && large.is_open());
    drop(charges);
    assert_eq!(table.memory_bytes(), 0);
}
