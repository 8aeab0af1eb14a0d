use tempfile::{TempDir, tempdir};

use super::erasures::ERASURES;
use super::*;

fn keyring() -> (TempDir, Keyring) {
    let folder = tempdir().unwrap();
    let keyring = Keyring::at(folder.path(), TenantId(1));
    (folder, keyring)
}

fn key_of_version_13(keyring: &Keyring, person: &str) -> SealingKey {
    let ((HpkePublicKey(point), secret), salt) = (HPKE.generate_key_pair().unwrap(), [7u8; 32]);
    let public = SealingKey { id: id_of(&(salt, person)), point: point.try_into().unwrap() };
    fs::write(keyring.folder.join(SALT), salt).unwrap();
    fs::write(keyring.folder.join(name_of(public.id)), encode(&(person, public, secret.secret_bytes())))
        .unwrap();
    public
}

/// Bug 842.
#[test]
fn any_bad_bit_or_cut_in_a_key_is_an_error_and_the_key_can_still_be_destroyed() {
    let (folder, keyring) = keyring();
    let key = keyring.key_of("ann").unwrap();
    let (file, sealed) = (folder.path().join(name_of(key.id)), key.seal(b"card").unwrap());
    let sound = fs::read(&file).unwrap();

    for at in 0..sound.len() {
        let mut flipped = sound.clone();
        flipped[at] ^= 1;
        for damaged in [&flipped, &sound[..at]] {
            fs::write(&file, damaged).unwrap();
            assert_eq!(keyring.open(&sealed).unwrap_err().kind(), ErrorKind::InvalidData);
        }
    }

    assert!(!keyring.destroy("bob").unwrap() && keyring.destroy("ann").unwrap() && !file.exists());
}

#[test]
fn a_key_of_version_13_opens_is_checked_and_is_destroyed_with_its_persons_new_one() {
    let (folder, keyring) = keyring();
    let keys = [key_of_version_13(&keyring, "ann"), keyring.key_of("ann").unwrap()];
    let are_opened = || keys.map(|key| keyring.open(&key.seal(b"card").unwrap()).unwrap().is_some());
    assert_eq!(are_opened(), [true; 2]);
    keyring.claim_old_keys().unwrap();
    assert!(keyring.destroy("ann").unwrap());
    assert_eq!(are_opened(), [false; 2]);

    let bob = key_of_version_13(&keyring, "bob");
    let (file, sealed) = (folder.path().join(name_of(bob.id)), bob.seal(b"card").unwrap());
    let mut bytes = fs::read(&file).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(&file, bytes).unwrap();
    assert!(keyring.open(&sealed).is_err());
    assert!(keyring.destroy("bob").unwrap() && !file.exists());
}

/// Bug 836. Version 13 destroyed a key by removing its file, so nothing tells that from a copy which lacks it.
#[test]
fn an_absent_key_of_version_13_is_missing_until_it_is_given_up() {
    let (folder, keyring) = keyring();
    let key = key_of_version_13(&keyring, "bob");
    let sealed = key.seal(b"card").unwrap();
    fs::remove_file(folder.path().join(name_of(key.id))).unwrap();

    assert_eq!(keyring.require_key_or_erasure(&sealed).unwrap_err().kind(), ErrorKind::NotFound);
    keyring.destroy_key(key.id).unwrap();
    keyring.require_key_or_erasure(&sealed).unwrap();
}

/// Bug 1028.
#[test]
fn a_key_of_version_13_is_destroyed_by_name_only_for_the_tenant_that_has_claimed_it() {
    let (folder, first) = keyring();
    let second = Keyring::at(folder.path(), TenantId(2));
    let key = key_of_version_13(&first, "17");
    let is_opened = || first.open(&key.seal(b"card").unwrap()).unwrap().is_some();

    for keyring in [&first, &second] {
        assert!(keyring.destroy("17").unwrap_err().to_string().contains(&name_of(key.id)) && is_opened());
    }
    first.claim_old_keys().unwrap();
    assert!(second.claim_old_keys().is_err() && second.persons().unwrap().is_empty());
    assert!(!second.destroy("17").unwrap() && is_opened());
    assert!(first.destroy("17").unwrap() && !is_opened());
}

/// Bug 1028.
#[test]
fn a_key_of_version_13_that_is_missing_outlasts_another_tenants_destroy() {
    let (folder, keyring) = keyring();
    let key = key_of_version_13(&keyring, "17");
    let [file, aside] = [&*name_of(key.id), "aside"].map(|name| folder.path().join(name));
    fs::rename(&file, &aside).unwrap();

    Keyring::at(folder.path(), TenantId(2)).destroy("17").unwrap();

    fs::rename(aside, file).unwrap();
    assert!(keyring.open(&key.seal(b"card").unwrap()).unwrap().is_some());
}

/// Bug 836.
#[test]
fn a_key_that_an_older_copy_lacks_is_missing_though_its_person_was_once_erased() {
    let (folder, keyring) = keyring();
    key_of_version_13(&keyring, "bob");
    let first = keyring.key_of("ann").unwrap();
    keyring.destroy("ann").unwrap();
    let second = keyring.key_of("ann").unwrap();
    fs::remove_file(folder.path().join(name_of(second.id))).unwrap();

    let is_missing = |key: SealingKey| keyring.require_key_or_erasure(&key.seal(b"").unwrap()).is_err();
    assert_eq!([first, second].map(is_missing), [false, true]);
}

#[test]
fn a_person_is_destroyed_under_every_salt_that_the_folder_has_had() {
    let (folder, keyring) = keyring();
    let first = keyring.key_of("ann").unwrap();
    fs::remove_file(folder.path().join(SALT)).unwrap();
    assert_ne!(keyring.key_of("ann").unwrap(), first);

    assert!(keyring.destroy("ann").unwrap() && keyring.persons().unwrap().is_empty());
}

/// Bug 1281.
#[test]
fn a_key_that_is_made_while_another_is_missing_does_not_take_its_place() {
    let ((whole, original), (copy, keyring)) = (keyring(), keyring());
    let first = original.key_of("ann").unwrap();
    let restore = |name: &str| fs::copy(whole.path().join(name), copy.path().join(name)).unwrap();
    restore(SALT);
    let sealed = [first, keyring.key_of("ann").unwrap()].map(|key| key.seal(b"card").unwrap());

    assert!(keyring.require_key_or_erasure(&sealed[0]).is_err());
    restore(&name_of(first.id));
    assert!(sealed.iter().all(|it| keyring.open(it).unwrap().is_some()));
}

/// Bug 1150.
#[test]
fn an_erased_key_that_a_backup_brings_back_opens_and_seals_nothing() {
    let (folder, keyring) = keyring();
    let key = keyring.key_of("ann").unwrap();
    let (file, sealed) = (folder.path().join(name_of(key.id)), key.seal(b"card").unwrap());
    let backup = fs::read(&file).unwrap();
    keyring.destroy("ann").unwrap();
    fs::write(&file, backup).unwrap();

    assert_eq!((keyring.open(&sealed).unwrap(), keyring.key_behind(&sealed).unwrap()), (None, None));
    assert_ne!(keyring.key_of("ann").unwrap(), key);
    assert!(keyring.destroy("ann").unwrap() && !file.exists());
}

/// Bug 1360.
#[test]
fn a_key_that_is_missing_when_its_person_is_destroyed_stays_erased() {
    let (folder, keyring) = keyring();
    let key = keyring.key_of("ann").unwrap();
    let [file, aside] = [&*name_of(key.id), "aside"].map(|name| folder.path().join(name));
    fs::rename(&file, &aside).unwrap();

    keyring.destroy("ann").unwrap();

    fs::rename(aside, file).unwrap();
    assert_eq!(keyring.open(&key.seal(b"card").unwrap()).unwrap(), None);
}

/// Bug 1360.
#[test]
fn a_key_of_version_13_that_is_missing_when_its_person_is_destroyed_stays_erased() {
    let (folder, keyring) = keyring();
    let [ann, bob] = ["ann", "bob"].map(|person| key_of_version_13(&keyring, person));
    let [file, aside] = [&*name_of(ann.id), "aside"].map(|name| folder.path().join(name));
    fs::rename(&file, &aside).unwrap();

    keyring.destroy("ann").unwrap();

    fs::rename(aside, file).unwrap();
    let is_opened = |key: SealingKey| keyring.open(&key.seal(b"card").unwrap()).unwrap().is_some();
    assert_eq!([ann, bob, keyring.key_of("ann").unwrap()].map(is_opened), [false, true, true]);
}

/// Bug 1360.
#[test]
fn a_key_that_is_missing_with_its_slot_when_its_person_is_destroyed_stays_erased() {
    let (folder, keyring) = keyring();
    let key = keyring.key_of("ann").unwrap();
    let [file, aside] = [&*name_of(key.id), "aside"].map(|name| folder.path().join(name));
    fs::remove_dir_all(folder.path().join(INDEX)).unwrap();
    fs::rename(&file, &aside).unwrap();

    keyring.destroy("ann").unwrap();

    fs::rename(aside, file).unwrap();
    assert_eq!(keyring.open(&key.seal(b"card").unwrap()).unwrap(), None, "bug 1360");
}

#[test]
fn an_erasure_spares_a_later_key_though_that_was_made_without_knowing_of_it() {
    let (folder, keyring) = keyring();
    keyring.key_of("bob").unwrap();
    keyring.destroy("ann").unwrap();
    let [erasures, aside] = [ERASURES, "aside"].map(|name| folder.path().join(name));
    fs::rename(&erasures, &aside).unwrap();

    let sealed = keyring.key_of("ann").unwrap().seal(b"card").unwrap();

    fs::rename(aside, erasures).unwrap();
    assert!(keyring.open(&sealed).unwrap().is_some());
}

#[test]
fn an_erasure_spares_a_later_key_though_the_clock_has_gone_back() {
    let (folder, keyring) = keyring();
    keyring.key_of("ann").unwrap();
    keyring.destroy("ann").unwrap();
    let only_in = |folder| fs::read_dir(folder).unwrap().next().unwrap().unwrap().path();
    let erasures = only_in(only_in(folder.path().join(ERASURES)));
    File::create(erasures.join((1u64 << 60).to_string())).unwrap();

    let sealed = keyring.key_of("ann").unwrap().seal(b"card").unwrap();

    assert!(keyring.open(&sealed).unwrap().is_some());
}

#[test]
fn a_key_of_version_14_opens_without_a_time() {
    let (folder, keyring) = keyring();
    let key = keyring.key_of("ann").unwrap();
    let KeyFile { tenant, person, public, secret, .. } = keyring.read(&name_of(key.id)).unwrap().unwrap();
    let body = encode(&(tenant, person, public, secret));
    fs::write(folder.path().join(name_of(key.id)), [MAGIC, &Hash::of(&body).0, &body].concat()).unwrap();

    assert_eq!(keyring.open(&key.seal(b"card").unwrap()).unwrap().unwrap().value, b"card");
}

/// Bug 1360.
#[test]
fn a_person_who_is_destroyed_before_the_folder_is_restored_stays_erased() {
    let ((backup, old), (folder, new)) = (keyring(), keyring());
    let keys = [key_of_version_13(&old, "ann"), old.key_of("ann").unwrap(), old.key_of("bob").unwrap()];

    assert!(!new.destroy("ann").unwrap());

    for name in keys.iter().map(|key| name_of(key.id)).chain([SALT.into()]) {
        fs::copy(backup.path().join(&name), folder.path().join(name)).unwrap();
    }
    assert_eq!(
        keys.map(|key| new.open(&key.seal(b"card").unwrap()).unwrap().is_some()),
        [false, false, true]
    );
}
