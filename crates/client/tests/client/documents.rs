use tess_client::Verifier;
use tess_crypto::SecretKey;
use tess_crypto::threshold::GroupKey;
use tess_protocol::api::Response;
use tess_protocol::*;

/// The blocks of hex under the last heading of the API's document.
fn example() -> [Vec<u8>; 4] {
    let (_, example) = include_str!("../../../../docs/reference/api.md").split_once("## An example").unwrap();
    let blocks = example.split("\n\n").filter(|block| block.starts_with("    "));
    let bytes = blocks.map(|block| hex::decode(block.split_whitespace().collect::<String>()).unwrap());
    bytes.collect::<Vec<_>>().try_into().unwrap()
}

#[test]
fn the_example_in_the_api_document_is_true() {
    let [call, id, key, frame] = example();
    let (network_id, secret) = (NetworkId([1, 2, 3, 4, 5, 6, 7, 8]), SecretKey::from_seed([7; 32]));
    let cell = "0.1.2".parse().unwrap();
    let signed = Call { network: network_id, cell, nonce: Nonce(3), method: "add", args: &encode(&5u64) };
    let signed = signed.sign(&secret).unwrap();
    assert_eq!((signed.bytes().to_vec(), encode(&signed.id())), (call, id));

    let (mut network, _) = Network::deal([0; 32], secret.public(), 1, 1, |_| Addresses::default());
    network.id = network_id;
    network.subnets[0].certifying.key = GroupKey(key.try_into().unwrap());
    let [Response::Outcomes(proof)] = &decode::<Vec<Response>>(&frame).unwrap()[..] else { panic!() };
    let receipt =
        Verifier::new(network.into()).unwrap().receipts(SubnetId(0), proof, |_| true).unwrap().remove(0);
    assert_eq!((receipt.call, receipt.height, receipt.seq), (signed.id(), Height(9), 4));
    assert_eq!(receipt.verdict, Verdict::Replied(encode(&12u64)));
}
