//! Text as people save it. Every reader of a file that may be edited by hand goes through this.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

/// Gives UTF-8 without a byte order mark, from UTF-8 or from marked UTF-16, as Windows saves it. Other bytes pass unchanged,
/// so that they are refused and not replaced.
pub fn decode_text(bytes: impl Read) -> impl Read {
    DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(bytes)
}

pub fn read_text(file: impl AsRef<Path>) -> io::Result<String> {
    io::read_to_string(decode_text(File::open(file)?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marked_utf_8_and_utf_16_read_like_plain_text_and_latin_1_is_refused() {
        let (text, marked) = ("name = \"Gävle\"\r\n", "\u{feff}name = \"Gävle\"\r\n");
        let little = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        let big = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_be_bytes));
        for bytes in [text.as_bytes(), marked.as_bytes(), &little, &big] {
            assert_eq!(io::read_to_string(decode_text(bytes)).unwrap(), text);
        }
        let refused = io::read_to_string(decode_text(&b"G\xe4vle"[..])).unwrap_err();
        assert!(refused.to_string().contains("UTF-8"), "{refused}");
    }
}
