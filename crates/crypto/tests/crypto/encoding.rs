use tess_crypto::threshold::{Group, SecretShare, deal};
use tess_crypto::{SecretKey, Signature};

#[test]
fn public_values_are_hex_in_text_and_raw_on_the_wire() {
    let signature = Signature([0xab; 64]);
    assert_eq!(signature.to_string().parse(), Ok(signature));
    assert_eq!(serde_json::to_value(signature).unwrap(), "ab".repeat(64));
    assert_eq!(borsh::to_vec(&signature).unwrap(), signature.0);
    assert!("abab".parse::<Signature>().is_err());
}

#[test]
fn secrets_survive_a_configuration_file_and_stay_out_of_logs() {
    let (key, (group, shares)) = (SecretKey::from_seed([0xcd; 32]), deal([1; 32], 4, 3));
    let file = serde_json::to_string(&(&key, &group, &shares[2])).unwrap();
    let loaded: (SecretKey, Group, SecretShare) = serde_json::from_str(&file).unwrap();

    assert_eq!((loaded.0.seed(), &loaded.1, loaded.2.public()), (key.seed(), &group, group.members[2]));
    assert_eq!(format!("{:?}", loaded.2), "SecretShare(..)");
    assert!(!format!("{key:?}").contains("cdcd"));
}
