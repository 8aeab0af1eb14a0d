//! Outside the sandbox there is no host. A cell's crate still compiles here, so that lints cover it and
//! other programs can import its types.

extern crate std;

use alloc::vec::Vec;

use crate::entry::Header;

pub(crate) fn keep(_: &'static str) {}

macro_rules! only_in_a_cell {
    ($(fn $name:ident($($parameter:ty),*) $(-> $result:ty)?;)*) => {$(
        pub(crate) fn $name($(_: $parameter),*) $(-> $result)? {
            panic!("this works only inside a cell: build the crate with `tess build` and call it there")
        }
    )*};
}

only_in_a_cell! {
    fn header() -> &'static Header;
    fn begin_query();
    fn begin_conversion();
    fn is_conversion() -> bool;
    fn forbid_in_a_query(&str);
    fn body(usize) -> &'static [u8];
    fn get(&[u8]) -> Option<Vec<u8>>;
    fn next(&[u8]) -> Option<(Vec<u8>, Vec<u8>)>;
    fn first(&[u8], &[u8]) -> Option<(Vec<u8>, Vec<u8>)>;
    fn last(&[u8], &[u8]) -> Option<(Vec<u8>, Vec<u8>)>;
    fn has_rows(&[u8], &[u8]) -> bool;
    fn notify_indexes(&[u8], Option<&[u8]>);
    fn put(&[u8], &[u8]);
    fn delete(&[u8]);
    fn send(&[u8]) -> bool;
    fn has_room(u16) -> bool;
    fn set_timer(&[u8]);
    fn new_id(&[u8]) -> u128;
    fn forget_call();
    fn log(&str);
    fn p256_verify(&[u8; 65], &[u8], &[u8]) -> bool;
    fn sha256(&[u8]) -> [u8; 32];
}
