use std::ops::Range;
use std::sync::Arc;
use std::{fmt, io};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tess_crypto::{Hash, PublicKey, SecretKey, Signature};

use crate::limits::{ARGS_BYTES_MAX, MODULE_BYTES_MAX, NAME_BYTES_MAX};
use crate::{
    CallId, CellId, IssuedPass, Malformed, NetworkId, Nonce, PassSubject, SubnetId, TenantId, TypeDigest,
    decode, encode,
};

/// Who sent a message to a cell. The platform has verified it either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Caller {
    Client(PublicKey),
    Cell(CellId),
}

/// What a client asks of a cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call<'a> {
    pub network: NetworkId,
    pub cell: CellId,
    pub nonce: Nonce,
    pub method: &'a str,
    pub args: &'a [u8],
}

impl Call<'_> {
    /// Signs without a salt, so that equal calls have one id. It fails only if the method or the arguments are too long.
    pub fn sign(&self, key: &SecretKey) -> Result<SignedCall, Malformed> {
        self.sign_with(key, &[], 0, &[])
    }

    /// Signs with a salt, which goes into the id and means nothing else. A client that is misled about its nonce may
    /// sign the same call twice, and without a new salt it would take the first one's outcome for the second's.
    pub fn sign_salted(&self, key: &SecretKey, salt: [u8; SALT_BYTES]) -> Result<SignedCall, Malformed> {
        self.sign_with(key, &[], HAS_SALT, &salt)
    }

    /// Signs a *typed* call, with a salt. It runs only if the cell's module then describes the method's arguments as
    /// `args_type`, and its reply or refusal starts with the digest of its own type (rule `types.calls`).
    pub fn sign_typed(
        &self,
        key: &SecretKey,
        salt: [u8; SALT_BYTES],
        args_type: TypeDigest,
    ) -> Result<SignedCall, Malformed> {
        self.sign_with(key, &encode(&(TYPED, args_type.0)), HAS_SALT, &salt)
    }

    fn sign_with(
        &self,
        key: &SecretKey,
        typed: &[u8],
        flag: u8,
        salt: &[u8],
    ) -> Result<SignedCall, Malformed> {
        check_lengths(self.cell, self.method.len(), self.args.len())?;
        let head = (key.public(), self.network, self.cell, self.nonce);
        let length = [self.method.len() as u8 | flag];
        let mut bytes =
            [&[0; SENDER][..], &encode(&head), typed, &length, salt, self.method.as_bytes(), self.args]
                .concat();
        let id = CallId(Hash::of(&bytes[SENDER..]));
        bytes[..SENDER].copy_from_slice(&key.sign(SignedCall::NAMESPACE, &id.0.0).0);
        Ok(SignedCall { id, bytes: bytes.into(), pass: None })
    }
}

// Where each field starts. The signature comes first and the arguments take what is left.
const SENDER: usize = 64;
const NETWORK: usize = SENDER + 32;
const CELL: usize = NETWORK + 8;
const NONCE: usize = CELL + 8;
const AFTER_NONCE: usize = NONCE + 8;

/// After the nonce, it says that the digest of the arguments' type comes before the method's length. No method is so long.
const TYPED: u8 = 0xff;

/// The bit of the method's length which says that a salt comes before the method.
const HAS_SALT: u8 = 0x80;
const SALT_BYTES: usize = 8;

/// Where the method lies in a call's bytes, which may be too few to hold it.
#[inline]
fn method_span(bytes: &[u8]) -> Option<Range<usize>> {
    let at = AFTER_NONCE + if *bytes.get(AFTER_NONCE)? == TYPED { 1 + TypeDigest::BYTES } else { 0 };
    let length = *bytes.get(at)?;
    let start = at + 1 + if length & HAS_SALT == 0 { 0 } else { SALT_BYTES };
    Some(start..start + usize::from(length & !HAS_SALT))
}

/// A well-formed call as its client sent it. The signature may still be wrong.
///
/// Every replica handles every call, so this is a view of the bytes that arrived, not a copy of their fields.
#[derive(Clone, Eq)]
pub struct SignedCall {
    id: CallId,
    bytes: Bytes,
    /// Not part of the bytes. Only a batch carries it. It is one of a list, so that a batch's passes take one allocation.
    pass: Option<(Arc<[IssuedPass]>, usize)>,
}

impl SignedCall {
    /// A client signs its call's id under this namespace.
    pub const NAMESPACE: &[u8] = b"tess/call";
    /// The size of a call with no salt, method or arguments.
    pub const BYTES_MIN: usize = AFTER_NONCE + 1;

    pub fn parse(bytes: Bytes) -> Result<Self, Malformed> {
        let too_short = || Malformed("the call is cut short".into());
        let span = method_span(&bytes).ok_or_else(too_short)?;
        let method = bytes.get(span.clone()).ok_or_else(too_short)?;
        str::from_utf8(method).map_err(|_| Malformed("the method is not UTF-8".into()))?;
        let args_len = bytes.len() - span.end;
        let call = Self { id: CallId(Hash::of(&bytes[SENDER..])), bytes, pass: None };
        check_lengths(call.cell(), span.len(), args_len)?;
        Ok(call)
    }

    /// The same call, with the pass that it came with.
    pub fn with_pass(self, pass: IssuedPass) -> Self {
        Self { pass: Some((Arc::new([pass]), 0)), ..self }
    }

    /// Gives each pass to the call of that index.
    pub(crate) fn hand_out(calls: &mut [Self], holders: Vec<usize>, passes: Vec<IssuedPass>) {
        let passes = Arc::<[_]>::from(passes);
        for (place, holder) in holders.into_iter().enumerate() {
            calls[holder].pass = Some((passes.clone(), place));
        }
    }

    /// A copy for whoever has checked the pass, and would only pay for sharing it.
    #[inline]
    pub fn without_pass(&self) -> Self {
        Self { id: self.id, bytes: self.bytes.clone(), pass: None }
    }

    /// In a valid batch, its issuer has signed it for [`Self::pass_subject`].
    pub fn pass(&self) -> Option<&IssuedPass> {
        self.pass.as_ref().map(|(passes, place)| &passes[*place])
    }

    pub fn pass_subject(&self) -> PassSubject {
        PassSubject { network: self.network(), tenant: self.cell().tenant, client: self.sender() }
    }

    /// The most that it takes of a batch, but for its length.
    pub fn size(&self) -> usize {
        self.bytes.len() + self.pass.as_ref().map_or(0, |_| IssuedPass::BYTES)
    }

    /// The id of a call whose method or arguments are too long, which [`Self::parse`] refuses. Its sender knows it by that.
    pub fn id_if_oversize(bytes: &[u8]) -> Option<CallId> {
        let span = method_span(bytes)?;
        let args_len = bytes.len().checked_sub(span.end)?;
        check_lengths(decode(&bytes[CELL..NONCE]).ok()?, span.len(), args_len).err()?;
        Some(CallId(Hash::of(&bytes[SENDER..])))
    }

    pub fn id(&self) -> CallId {
        self.id
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    pub fn signature(&self) -> Signature {
        Signature(self.array(0))
    }

    #[inline]
    pub fn sender(&self) -> PublicKey {
        PublicKey(self.array(SENDER))
    }

    #[inline]
    pub fn sender_bytes(&self) -> &[u8] {
        &self.bytes[SENDER..NETWORK]
    }

    pub fn network(&self) -> NetworkId {
        NetworkId(self.array(NETWORK))
    }

    #[inline]
    pub fn cell(&self) -> CellId {
        CellId {
            subnet: SubnetId(u16::from_le_bytes(self.array(CELL))),
            tenant: TenantId(u16::from_le_bytes(self.array(CELL + 2))),
            number: u32::from_le_bytes(self.array(CELL + 4)),
        }
    }

    #[inline]
    pub fn nonce(&self) -> Nonce {
        Nonce(u64::from_le_bytes(self.array(NONCE)))
    }

    #[inline]
    pub fn method(&self) -> &str {
        str::from_utf8(self.method_bytes()).expect("checked by parse")
    }

    /// The same, without the cost of checking it again.
    #[inline]
    pub fn method_bytes(&self) -> &[u8] {
        &self.bytes[self.method_span()]
    }

    #[inline]
    pub fn args(&self) -> &[u8] {
        &self.bytes[self.method_span().end..]
    }

    /// The type in which the arguments are written, if the call is typed.
    #[inline]
    pub fn args_type(&self) -> Option<TypeDigest> {
        (self.bytes[AFTER_NONCE] == TYPED).then(|| TypeDigest(self.array(AFTER_NONCE + 1)))
    }

    #[inline]
    fn method_span(&self) -> Range<usize> {
        method_span(&self.bytes).expect("checked by parse")
    }

    #[inline]
    fn array<const N: usize>(&self, start: usize) -> [u8; N] {
        *self.bytes[start..].first_chunk().expect("checked by parse")
    }
}

fn check_lengths(cell: CellId, method_len: usize, args_len: usize) -> Result<(), Malformed> {
    let args_max = if cell.is_manager() { MODULE_BYTES_MAX } else { ARGS_BYTES_MAX };
    if method_len > NAME_BYTES_MAX {
        Err(Malformed(format!("the method's name has {method_len} bytes; {NAME_BYTES_MAX} is the most")))
    } else if args_len > args_max {
        Err(Malformed(format!("the arguments have {args_len} bytes; {args_max} is the most")))
    } else {
        Ok(())
    }
}

impl PartialEq for SignedCall {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes && self.pass() == other.pass()
    }
}

impl BorshSerialize for SignedCall {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.bytes.serialize(writer)
    }
}

impl BorshDeserialize for SignedCall {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(Self::parse(Vec::<u8>::deserialize_reader(reader)?.into())?)
    }
}

impl fmt::Debug for SignedCall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "call {:?}: {} #{} on {}", self.id, self.method(), self.nonce(), self.cell())
    }
}
