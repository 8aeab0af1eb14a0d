//! One host, and its link to the delay line.

use std::fs;
use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::namespace::Namespace;

pub(super) const MTU: usize = 1_500;
/// A full link queues this much, and drops the rest.
pub(super) const QUEUE_MS: u32 = 50;
/// Hosts have loopback addresses, which their namespaces are told to route. So a packet that is sent to one from the machine's
/// own namespace, by mistake, cannot leave the machine.
const FIRST_HOST: Ipv4Addr = Ipv4Addr::new(127, 77, 0, 1);
const ROUTER: Ipv4Addr = Ipv4Addr::new(127, 76, 0, 1);
/// How many packets may wait for the delay line to read them. At 1 Gbit/s that is 0.2 s.
const UNREAD_PACKETS_MAX: u32 = 16_384;
/// Columns of `/proc/net/dev`.
const RECEIVED_BYTES: usize = 0;
const DROPPED_WHEN_SENT: usize = 11;

pub(super) struct Host {
    pub(super) namespace: Namespace,
    /// The kernel limits only what a device sends, so the host's downlink is limited at its other end, here.
    router: Namespace,
    /// Yields all that the host sends, and takes all that it is to receive.
    pub(super) tun: SyncDevice,
}

pub(super) fn address(host: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_HOST.to_bits() + host as u32)
}

/// The inverse of [`address`].
pub(super) fn number(address: Ipv4Addr) -> usize {
    address.to_bits().wrapping_sub(FIRST_HOST.to_bits()) as usize
}

impl Host {
    /// Its link carries `mbit` each way, or is unlimited.
    pub(super) fn create(number: usize, mbit: Option<u32>) -> Result<Self> {
        let (namespace, router, address) = (Namespace::create()?, Namespace::create()?, address(number));
        for end in [&namespace, &router] {
            let settings = [
                ("all/route_localnet", "1"),
                ("all/forwarding", "1"),
                ("all/rp_filter", "0"),
                ("default/rp_filter", "0"),
            ];
            let set = |(name, value)| {
                fs::write(format!("/proc/sys/net/ipv4/conf/{name}"), value)
                    .with_context(|| format!("cannot set {name} in a namespace"))
            };
            end.run(|| settings.into_iter().try_for_each(set))?;
        }
        let tun = router.run(|| {
            DeviceBuilder::new().name("tun0").build_sync().context("`--link-mbit` needs /dev/net/tun")
        })?;
        tun.set_nonblocking(true)?;
        router.configure(
            "ip",
            &[
                format!("link add eth0 type veth peer name eth0 netns {}", namespace.path()),
                format!("address add {ROUTER} peer {address} dev eth0 scope global"),
                format!("link set eth0 mtu {MTU} up"),
                format!("link set tun0 mtu {MTU} txqueuelen {UNREAD_PACKETS_MAX} up"),
                "route add default dev tun0".into(),
            ],
        )?;
        namespace.configure(
            "ip",
            &[
                "link set lo up".into(),
                "address delete 127.0.0.1/8 dev lo".into(),
                "address add 127.0.0.1/32 dev lo".into(),
                format!("address add {address} peer {ROUTER} dev eth0 scope global"),
                format!("link set eth0 mtu {MTU} up"),
                format!("route add 127.0.0.0/8 via {ROUTER}"),
            ],
        )?;
        if let Some(mbit) = mbit {
            // The bucket holds 2 ms, so that a timer which fires a little late costs no bandwidth.
            let burst_bytes = (mbit as usize * 250).max(2 * MTU);
            let limit = [format!(
                "qdisc add dev eth0 root tbf rate {mbit}mbit burst {burst_bytes} latency {QUEUE_MS}ms"
            )];
            [&namespace, &router].into_iter().try_for_each(|end| end.configure("tc", &limit))?;
        }
        Ok(Self { namespace, router, tun })
    }

    /// What its downlink has carried.
    pub(super) fn received_bytes(&self) -> Result<u64> {
        self.namespace.device_counter("eth0", RECEIVED_BYTES)
    }

    /// How many of its packets the kernel dropped because the delay line did not read them in time.
    pub(super) fn overrun_packets(&self) -> Result<u64> {
        self.router.device_counter("tun0", DROPPED_WHEN_SENT)
    }
}
