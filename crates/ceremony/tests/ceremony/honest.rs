use tess_ceremony::{Entry, Keys, Roster, SignedGenesis};
use tess_crypto::threshold::{Combiner, Group, SecretShare, Shares, Verifier};
use tess_protocol::{Identity, Network, SubnetId};
use tokio::io::AsyncReadExt;
use tokio::net::{TcpSocket, TcpStream};
use tokio::sync::watch;

use crate::room::Room;

async fn found(sizes: &[usize]) -> (Vec<Identity>, Vec<SignedGenesis>) {
    let endings = Room::with_subnets(sizes).await.hold(&|_, _, message| Some(message)).await;
    endings.into_iter().map(|(_, ending)| ending.unwrap()).unzip()
}

/// Whether the last `signers` members can sign for the group, were its threshold that low.
pub(crate) fn can_sign(group: &Group, secrets: &[&SecretShare], signers: usize) -> bool {
    let mut shares = Shares::new(b"14C");
    for (member, secret) in secrets.iter().enumerate().rev().take(signers) {
        shares.add(member, secret.sign(b"14C"));
    }
    let combiner = Combiner::new(&Group { threshold: signers, ..group.clone() }).unwrap();
    let signature = combiner.combine(&mut shares, |_| false);
    signature.is_some_and(|signature| Verifier::new(&group.key).unwrap().verify(b"14C", &signature))
}

#[tokio::test]
async fn five_of_thirteen_can_sign_the_beacon_and_nine_a_header_and_no_fewer() {
    let (identities, signed_geneses) = found(&[13]).await;

    let subnet = &signed_geneses[0].network.subnets[0];
    let beacon: Vec<_> = identities.iter().map(|identity| &identity.beacon).collect();
    let certifying: Vec<_> = identities.iter().map(|identity| &identity.certifying).collect();
    assert!(can_sign(&subnet.beacon, &beacon, 5) && !can_sign(&subnet.beacon, &beacon, 4));
    assert!(can_sign(&subnet.certifying, &certifying, 9) && !can_sign(&subnet.certifying, &certifying, 8));
}

#[tokio::test]
async fn everyone_ends_with_the_same_network_file_signed_by_all() {
    let (identities, signed_geneses) = found(&[4, 1, 7]).await;

    let file = serde_json::to_string(&signed_geneses[0]).unwrap();
    assert!(
        signed_geneses.iter().all(|signed_genesis| serde_json::to_string(signed_genesis).unwrap() == file)
    );
    serde_json::from_str::<SignedGenesis>(&file).unwrap().verify().unwrap();
    let network: Network = serde_json::from_str(&file).unwrap();
    assert!(identities.iter().all(|it| network.member(it.node).unwrap().voting == it.voting.public()));
}

#[tokio::test]
async fn an_address_may_change_after_the_signing_and_a_key_may_not() {
    let mut signed_genesis = found(&[4]).await.1.remove(0);

    signed_genesis.network.subnets[0].members[2].addresses.peer = "elsewhere:7100".into();
    signed_genesis.verify().unwrap();
    signed_genesis.sign_offs.swap(1, 2);
    assert_eq!(signed_genesis.verify().unwrap_err().to_string(), "node 0.1 did not sign it");
    signed_genesis.network.subnets[0].certifying.key = signed_genesis.network.subnets[0].beacon.key;
    assert!(signed_genesis.verify().unwrap_err().to_string().contains("keys have been changed"));
}

#[test]
fn a_mistake_in_the_roster_is_named() {
    let entry = |name: &str, subnet| {
        let Keys { voting, link } = Keys::random().unwrap();
        let (peer, api, subnet) = (format!("{name}:1"), format!("{name}:2"), SubnetId(subnet));
        Entry { name: name.into(), subnet, peer, api, voting: voting.public(), link: link.public() }
    };
    let (ann, bo) = (entry("ann", 0), entry("bo", 0));
    let refusal = |entries: &[&Entry]| {
        let nodes: String = entries.iter().map(|entry| entry.to_toml().unwrap()).collect();
        Roster::parse(&format!("operator = '{}'\n{nodes}", ann.link)).unwrap_err().to_string()
    };

    assert!(refusal(&[&ann, &bo]).contains("subnet 0 has 2 nodes"));
    assert!(refusal(&[&ann, &Entry { voting: ann.voting, ..bo }]).contains("of bo is there twice"));
    assert!(refusal(&[&ann, &entry("cy", 2)]).contains("subnet 1 has no nodes"));
    let joined = format!("operator = '{}'\n\u{feff}{}", ann.link, ann.to_toml().unwrap());
    assert!(Roster::parse(&joined).unwrap_err().to_string().contains("line 2 begins with a byte order mark"));
    let zeros = tess_crypto::PublicKey([0; 32]);
    assert!(refusal(&[&Entry { voting: zeros, ..ann.clone() }]).contains("small order"));
    assert!(refusal(&[&Entry { link: zeros, ..ann.clone() }]).contains("small order"));
    assert!(Roster::new(zeros, vec![ann]).unwrap_err().to_string().contains("small order"));
}

/// Bug 163. The stranger takes all 256 places. The others get in by taking its last one, and not by waiting for its first to time out.
#[tokio::test]
async fn a_stranger_who_keeps_many_connections_open_does_not_hold_up_the_ceremony() {
    tess_node::raise_open_files();
    let room = Room::with_subnets(&[4]).await;
    let (address, (arrived, has_arrived)) = (room.first_address(), watch::channel(false));
    let stranger = async {
        let mut held = Vec::new();
        for _ in 0..256 {
            let socket = TcpSocket::new_v4().unwrap();
            socket.bind(([127, 9, 9, 9], 0).into()).unwrap();
            held.push(socket.connect(address).await.unwrap());
        }
        arrived.send_replace(true);
        let closed = async |mut stream: TcpStream| _ = stream.read_to_end(&mut Vec::new()).await;
        let (first, last) = (held.remove(0), held.pop().unwrap());
        tokio::select! {
            biased;
            () = closed(first) => panic!("the others waited for a place"),
            () = closed(last) => {}
        }
    };

    let (endings, ()) = tokio::join!(room.hold_when(has_arrived, &|_, _, message| Some(message)), stranger);

    endings.into_iter().for_each(|(_, ending)| _ = ending.unwrap());
}

/// The first fix for bug 163 could take a place at that moment.
#[tokio::test]
async fn a_participant_dials_again_if_its_handshake_is_dropped_when_it_thinks_that_done() {
    let mut room = Room::with_subnets(&[4]).await;
    tokio::spawn(room.drop_a_handshake());

    let endings = room.hold(&|_, _, message| Some(message)).await;

    endings.into_iter().for_each(|(_, ending)| _ = ending.unwrap());
}
