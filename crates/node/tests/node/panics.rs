//! Which panics end a node. The hook belongs to the whole process, so the test starts itself again.

use std::env;
use std::process::Command;

use tess_crypto::Hash;
use tess_execution::sandbox::{Access, Host, Outgoing, Sandbox, Timer};
use tess_failpoints::Failpoint;
use tess_protocol::{Failure, SubnetId};

const IS_CHILD: &str = "TESS_TEST_CHILD";
/// A module with a memory and `__heap_base`, and nothing else.
const MODULE: &[u8] =
    b"\0asm\x01\0\0\0\x05\x03\x01\0\x01\x06\x06\x01\x7f\0\x41\0\x0b\x07\x0f\x01\x0b__heap_base\x03\0";

/// No handler runs here, so there is no value of this type.
enum NoHost {}

#[rustfmt::skip]
impl Host for NoHost {
    fn get(&mut self, _: &[u8]) -> Option<&[u8]> { match *self {} }
    fn seek(&mut self, _: &[u8], _: &[u8], _: bool) -> Option<(&[u8], &[u8])> { match *self {} }
    fn put(&mut self, _: &[u8], _: &[u8]) -> Result<(), Failure> { match *self {} }
    fn delete(&mut self, _: &[u8]) { match *self {} }
    fn send(&mut self, _: Outgoing) -> bool { match *self {} }
    fn has_room(&mut self, _: SubnetId) -> bool { match *self {} }
    fn set_timer(&mut self, _: Timer) -> Result<(), Failure> { match *self {} }
    fn new_id(&mut self, _: &[u8]) -> Result<[u8; 16], Failure> { match *self {} }
    fn forget_call(&mut self) { match *self {} }
    fn log(&mut self, _: &str) { match *self {} }
    fn last_access(&self) -> Access { match *self {} }
}

#[test]
fn a_panic_of_the_compiler_does_not_end_the_process_and_any_other_does() {
    if env::var_os(IS_CHILD).is_some() {
        tess_server::process::exit_on_panic(tess_replica::is_compiling);
        tess_failpoints::set_only([Failpoint::CompilerPanics]);
        println!("{}", Sandbox::<NoHost>::new(None).load(Hash::of(MODULE), MODULE).unwrap_err());
        _ = std::thread::spawn(|| panic!("a bug elsewhere")).join();
        println!("outlived a dead thread");
        return;
    }
    let name = "panics::a_panic_of_the_compiler_does_not_end_the_process_and_any_other_does";
    let mut child = Command::new(env::current_exe().unwrap());

    let output = child.args(["--exact", "--nocapture", name]).env(IS_CHILD, "1").output().unwrap();

    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(said.contains("the compiler refused it") && said.contains("a bug elsewhere"), "{said}");
    assert!(!said.contains("outlived") && !output.status.success(), "{said}");
}
