use tempfile::{TempDir, tempdir};

use super::erasures::ERASURES;
use super::index::INDEX;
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

/// Versions 14 to 16 gave each key a file, and each entry of the index another. Version 14 wrote no time.
fn key_in_its_own_file(keyring: &Keyring, person: &str, made_us: Option<u64>) -> SealingKey {
    let ((HpkePublicKey(point), secret), salt) = (HPKE.generate_key_pair().unwrap(), keyring.salt().unwrap());
    let mut public = SealingKey { id: id_of(&person), point: point.try_into().unwrap() };
    public.id[..4].copy_from_slice(b"key1");
    let mut body = encode(&(Some(keyring.tenant), person, public, secret.secret_bytes()));
    body.extend(made_us.iter().flat_map(encode));
    fs::write(keyring.folder.join(name_of(public.id)), [MAGIC, &Hash::of(&body).0, &body].concat()).unwrap();
    let index = keyring.folder.join(INDEX);
    fs::create_dir_all(&index).unwrap();
    fs::write(index.join(name_of(id_of(&(salt, person, keyring.tenant, 0u64)))), public.id).unwrap();
    public
}

#[test]
fn a_key_of_version_14_or_16_stays_its_persons_key_until_it_is_destroyed() {
    for made_us in [None, Some(1)] {
        let (folder, keyring) = keyring();
        let key = key_in_its_own_file(&keyring, "ann", made_us);
        let sealed = key.seal(b"card").unwrap();

        assert_eq!(keyring.key_of("ann").unwrap(), key);
        assert_eq!(keyring.open(&sealed).unwrap().unwrap().value, b"card");

        assert!(keyring.destroy("ann").unwrap() && !folder.path().join(name_of(key.id)).exists());
        assert_eq!(keyring.open(&sealed).unwrap(), None);
        assert_ne!(keyring.key_of("ann").unwrap(), key);
    }
}

/// Each is made by a thread of its own.
fn keys_of(keyring: &Keyring, persons: &[String]) -> Vec<SealingKey> {
    let barrier = std::sync::Barrier::new(persons.len());
    std::thread::scope(|scope| {
        let make = |person| {
            let barrier = &barrier;
            scope.spawn(move || {
                barrier.wait();
                keyring.key_of(person).unwrap()
            })
        };
        let threads = Vec::from_iter(persons.iter().map(String::as_str).map(make));
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

/// The persons and keys of a pack that has several.
fn shared_pack(keyring: &Keyring) -> Vec<(String, SealingKey)> {
    let keys = keyring.keys_of(&["ann", "bob", "cat"].into()).unwrap();
    assert_eq!(Vec::from_iter(keys.values().map(|key| key.id[15])), [0, 1, 2]);
    keys.into_iter().map(|(person, key)| (person.into(), key)).collect()
}

#[test]
fn more_keys_than_a_pack_holds_are_made_at_once() {
    let (_folder, keyring) = keyring();
    let persons = Vec::from_iter((0..600).map(|at| at.to_string()));

    let keys = keyring.keys_of(&persons.iter().map(String::as_str).collect()).unwrap();

    assert_eq!(BTreeSet::from_iter(keys.values().map(|key| keyring.file_of(key.id))).len(), 3);
    assert!(keys.iter().all(|(person, key)| keyring.key_of(person).unwrap() == *key));
}

#[test]
fn a_crowds_keys_are_all_different_and_each_opens_for_its_person() {
    let (_folder, keyring) = keyring();
    let persons = Vec::from_iter((0..600).map(|at| format!("{:0256}", at / 2)));

    let keys = keys_of(&keyring, &persons);

    assert!(keys.chunks(2).all(|pair| pair[0] == pair[1]));
    assert_eq!(keyring.persons().unwrap().len(), 300);
    for (person, key) in persons.iter().zip(keys) {
        assert_eq!(keyring.open(&key.seal(b"card").unwrap()).unwrap().unwrap().person, *person);
    }
}

#[test]
fn an_erasure_takes_one_key_out_of_a_pack_even_after_a_backup_has_brought_it_back() {
    let (_folder, keyring) = keyring();
    let pack = shared_pack(&keyring);
    let (person, key) = &pack[1];
    let (file, secret) = (keyring.file_of(key.id), keyring.read_key(key.id).unwrap().unwrap().secret);
    let backup = fs::read(&file).unwrap();

    for _ in 0..2 {
        assert!(keyring.destroy(person).unwrap() && !keyring.destroy(person).unwrap());

        let bytes = fs::read(&file).unwrap();
        for trace in [&secret[..], person.as_bytes()] {
            let is_in = |bytes: &[u8]| {
                bytes
                    .windows(trace.len() + 4)
                    .any(|it| it[4..] == *trace && usize::from(it[0]) == trace.len())
            };
            assert!(is_in(&backup) && !is_in(&bytes));
        }
        assert!(keyring.persons().unwrap().into_iter().all(|it| it.unwrap() != *person));
        fs::write(&file, &backup).unwrap();
        for (other, key) in &pack {
            assert_eq!(keyring.open(&key.seal(b"card").unwrap()).unwrap().is_some(), other != person);
        }
    }
    assert!(pack.iter().all(|(person, _)| keyring.destroy(person).unwrap()) && !file.exists());
}

#[test]
fn damage_to_one_key_of_a_pack_spares_the_others() {
    let (_folder, keyring) = keyring();
    let pack = shared_pack(&keyring);
    let file = keyring.file_of(pack[0].1.id);
    let mut bytes = fs::read(&file).unwrap();
    bytes[512..1024].fill(0);
    fs::write(&file, bytes).unwrap();

    for (_, key) in &pack {
        assert_eq!(keyring.open(&key.seal(b"card").unwrap()).is_err(), key.id[15] == 1);
    }
    assert_eq!(keyring.persons().unwrap().iter().filter(|it| it.is_err()).count(), 1);
}

#[test]
fn an_entry_of_the_index_that_was_cut_short_hides_no_later_one() {
    let (folder, keyring) = keyring();
    let first = keyring.key_of("ann").unwrap();
    let file = fs::read_dir(folder.path().join(INDEX)).unwrap().next().unwrap().unwrap().path();
    File::options().write(true).open(file).unwrap().set_len(21).unwrap();

    let second = keyring.key_of("ann").unwrap();

    assert_eq!(keyring.key_of("ann").unwrap(), second);
    assert!(keyring.open(&first.seal(b"card").unwrap()).unwrap().is_some());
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

/// Bug 4320. Those programs read each file that is named as a key, and pass over one that is damaged, but over no other error.
#[test]
fn a_program_from_before_version_17_cannot_search_a_folder_that_has_packs() {
    let (folder, keyring) = keyring();
    keyring.key_of("ann").unwrap();

    let files = fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap());
    let mut keys = files.filter(|it| u128::from_str_radix(it.file_name().to_str().unwrap(), 16).is_ok());

    assert!(keys.any(|it| fs::read(it.path()).is_err_and(|error| error.kind() == ErrorKind::IsADirectory)));
    assert_eq!(Vec::from_iter(keyring.persons().unwrap().into_iter().map(Result::unwrap)), ["ann"]);
}
