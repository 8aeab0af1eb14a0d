use tess_crypto::memo;

use crate::batch::batch_with_forgeries;
use crate::threshold::Committee;

fn a_day_with_liars() -> String {
    let mut committee = Committee::new(3, 4);
    let mut events = vec![format!("{:?}", batch_with_forgeries(40, &[3, 39]).forged())];
    for (message, honest, liars) in
        [(b"a", 0..3, &[][..]), (b"a", 1..4, &[]), (b"a", 1..3, &[0]), (b"b", 1..4, &[0]), (b"b", 0..2, &[])]
    {
        let signature = committee.sign(message, honest, liars);
        let valid_for_a = signature.map(|signature| committee.combiner.verifier().verify(b"a", &signature));
        events.push(format!("{signature:?} {valid_for_a:?} {:?}", committee.suspects()));
    }
    events.join("\n")
}

#[test]
fn remembering_changes_no_answer() {
    let real = a_day_with_liars();
    memo::enable();
    assert_eq!(a_day_with_liars(), real, "while learning");
    assert_eq!(a_day_with_liars(), real, "from memory");
}
