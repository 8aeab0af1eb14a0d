use tess_crypto::Hash;

/// Names a type of a module's interface, so that bytes which were written in one type are never read in another (rule I7).
///
/// It is short because it guards only against accidents: a module's owner can make its interface say anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TypeDigest(pub [u8; Self::BYTES]);

impl TypeDigest {
    pub const BYTES: usize = 8;

    /// Stands before the reply or refusal of a handler that its module does not describe.
    pub const UNDESCRIBED: Self = Self([0; Self::BYTES]);

    /// Of a type as an interface writes it. Spaces, tabs and line ends are left out.
    pub fn of_json(text: &str) -> Self {
        let compact: Vec<u8> = text.bytes().filter(|byte| !b" \t\r\n".contains(byte)).collect();
        Self(*Hash::of(&compact).0.first_chunk().expect("a hash is longer"))
    }

    /// Takes the reply or refusal of a typed call apart.
    pub fn split_off(bytes: &[u8]) -> Option<(Self, &[u8])> {
        bytes.split_first_chunk().map(|(digest, value)| (Self(*digest), value))
    }
}
