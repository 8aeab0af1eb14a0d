use tess_crypto::Hash;

const HALF: usize = TypeDigest::BYTES / 2;

/// Names a type of a module's interface, so that bytes which were written in one type are never read in another (rule `types.calls`).
///
/// Its first half is of the type's encoding, and its second half of the names in it, or zeros if those are not known.
/// It is short because it guards only against accidents: a module's owner can make its interface say anything.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TypeDigest(pub [u8; Self::BYTES]);

impl TypeDigest {
    pub const BYTES: usize = 8;

    /// Stands before the reply or refusal of a handler that its module does not describe.
    pub const UNDESCRIBED: Self = Self([0; Self::BYTES]);

    /// Of a type as `tess.interface` writes it, with no names.
    pub fn of_json(text: &str) -> Self {
        Self::UNDESCRIBED.with_half(0, text)
    }

    /// Adds the names of the same type, as `tess.named` writes it.
    pub fn with_names(self, text: &str) -> Self {
        self.with_half(HALF, text)
    }

    /// Cells name types to each other by other hashes, which replicas alone compute.
    #[inline]
    pub fn from_halves([plain, named]: [u32; 2]) -> Self {
        Self((u64::from(named) << 32 | u64::from(plain)).to_le_bytes())
    }

    /// Spaces, tabs and line ends are left out.
    fn with_half(mut self, at: usize, text: &str) -> Self {
        let compact: Vec<u8> = text.bytes().filter(|byte| !b" \t\r\n".contains(byte)).collect();
        self.0[at..][..HALF].copy_from_slice(&Hash::of(&compact).0[..HALF]);
        self
    }

    /// Whether the two are of one type. Names are compared only if both have them.
    #[inline]
    pub fn fits(self, other: Self) -> bool {
        let ((ours, our_names), (theirs, their_names)) = (self.0.split_at(HALF), other.0.split_at(HALF));
        ours == theirs && (our_names == their_names || [our_names, their_names].contains(&&[0; HALF][..]))
    }

    /// Takes the reply or refusal of a typed call apart.
    pub fn split_off(bytes: &[u8]) -> Option<(Self, &[u8])> {
        bytes.split_first_chunk().map(|(digest, value)| (Self(*digest), value))
    }
}
