mod admission;
mod checkers;
mod liars;
mod node;
mod overload;
mod pool;
mod sealer;

use tess_crypto::SecretKey;
use tess_protocol::{Call, CellId, NetworkId, Nonce, SignedCall, SubnetId, TenantId, Time};

const START: Time = Time(1_000_000_000);

fn call(client: u8, tenant: u16, nonce: u64, args_bytes: usize) -> SignedCall {
    let cell = CellId { subnet: SubnetId(0), tenant: TenantId(tenant), number: 1 };
    let args = vec![0; args_bytes];
    let call = Call { network: NetworkId([0; 8]), cell, nonce: Nonce(nonce), method: "run", args: &args };
    call.sign(&SecretKey::from_seed([client; 32])).unwrap()
}
