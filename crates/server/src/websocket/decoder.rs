//! Turns a client's bytes into WebSocket messages (RFC 6455).
//!
//! The library parses frame headers. The buffers are ours, because they must be counted, must grow only as bytes
//! arrive, and must be freed between messages.

use std::io::Cursor;

use tess_protocol::limits::FRAME_BYTES_MAX;
use tokio_tungstenite::tungstenite::protocol::frame::FrameHeader;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Control, Data, OpCode};

use super::Close;

const CONTROL_BYTES_MAX: u64 = 125;

#[derive(Debug, PartialEq)]
pub(super) enum Message<'a> {
    Binary(&'a [u8]),
    Ping(&'a [u8]),
}

/// Holds the frame and the message that have not yet arrived in full.
#[derive(Default)]
pub(super) struct Decoder {
    input: Vec<u8>,
    fragments: Option<Vec<u8>>,
}

impl Decoder {
    pub(super) fn memory_bytes(&self) -> usize {
        self.input.capacity() + self.fragments.as_ref().map_or(0, Vec::capacity)
    }

    /// Shows `receive` each message that `bytes` complete. After an error the connection must be closed.
    pub(super) fn feed(
        &mut self,
        bytes: &[u8],
        mut receive: impl FnMut(Message) -> Result<(), Close>,
    ) -> Result<(), Close> {
        self.input.extend_from_slice(bytes);
        let mut consumed = 0;
        loop {
            let mut cursor = Cursor::new(&self.input[consumed..]);
            let parsed = FrameHeader::parse(&mut cursor).map_err(|error| violation(&error.to_string()))?;
            let Some((header, length)) = parsed else { break };
            let mask = self.check(&header, length)?;
            let start = consumed + cursor.position() as usize;
            let Some(payload) = self.input.get_mut(start..start + length as usize) else { break };
            consumed = start + payload.len();
            unmask(payload, mask);
            match header.opcode {
                OpCode::Control(Control::Ping) => receive(Message::Ping(payload))?,
                OpCode::Control(Control::Close) => return Err(Close::new(CloseCode::Normal, "")),
                OpCode::Control(_) => {}
                OpCode::Data(Data::Binary) if header.is_final => receive(Message::Binary(payload))?,
                OpCode::Data(_) => {
                    self.fragments.get_or_insert_default().extend_from_slice(payload);
                    if let Some(message) = self.fragments.take_if(|_| header.is_final) {
                        receive(Message::Binary(&message))?;
                    }
                }
            }
        }
        if consumed > 0 {
            self.input = self.input[consumed..].to_vec();
        }
        Ok(())
    }

    /// Returns the frame's mask if the frame may come next.
    fn check(&self, header: &FrameHeader, length: u64) -> Result<[u8; 4], Close> {
        let room = FRAME_BYTES_MAX - self.fragments.as_ref().map_or(0, Vec::len);
        match header.opcode {
            _ if header.rsv1 || header.rsv2 || header.rsv3 => Err(violation("no extension was agreed")),
            OpCode::Control(_) if !header.is_final || length > CONTROL_BYTES_MAX => {
                Err(violation("a control frame must be short and whole"))
            }
            OpCode::Data(Data::Text) => Err(Close::new(CloseCode::Unsupported, "frames must be binary")),
            OpCode::Data(kind) if (kind == Data::Continue) != self.fragments.is_some() => {
                Err(violation("the fragments are out of order"))
            }
            OpCode::Data(_) if length > room as u64 => {
                Err(Close::new(CloseCode::Size, &format!("a frame has at most {FRAME_BYTES_MAX} bytes")))
            }
            _ => header.mask.ok_or_else(|| violation("a client must mask its frames")),
        }
    }
}

fn violation(reason: &str) -> Close {
    Close::new(CloseCode::Protocol, reason)
}

fn unmask(payload: &mut [u8], mask: [u8; 4]) {
    let (words, rest) = payload.as_chunks_mut();
    for word in words {
        *word = (u32::from_ne_bytes(*word) ^ u32::from_ne_bytes(mask)).to_ne_bytes();
    }
    rest.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use tokio_tungstenite::tungstenite::protocol::frame::Frame;

    use super::*;

    fn masked(frames: impl IntoIterator<Item = Frame>) -> Vec<u8> {
        let mut bytes = Vec::new();
        for mut frame in frames {
            frame.header_mut().mask = Some([1, 2, 3, 4]);
            frame.format(&mut bytes).unwrap();
        }
        bytes
    }

    fn data(kind: Data, payload: &[u8], is_final: bool) -> Frame {
        Frame::message(payload.to_vec(), OpCode::Data(kind), is_final)
    }

    #[test]
    fn messages_are_the_same_however_the_bytes_are_cut_and_leave_no_memory_behind() {
        let long = vec![7; 70_001];
        let bytes = masked([
            data(Data::Binary, b"hello", false),
            Frame::ping(&b"?"[..]),
            data(Data::Continue, b" world", true),
            Frame::pong(&b""[..]),
            data(Data::Binary, &long, true),
        ]);
        for step in [1, 2, 7, 1000, bytes.len()] {
            let mut decoder = Decoder::default();
            let mut expected =
                vec![Message::Binary(&long), Message::Binary(b"hello world"), Message::Ping(b"?")];
            for piece in bytes.chunks(step) {
                let fed = decoder.feed(piece, |message| {
                    assert_eq!(Some(message), expected.pop());
                    Ok(())
                });
                fed.unwrap();
            }
            assert!(expected.is_empty() && decoder.memory_bytes() == 0);
        }
    }

    #[test]
    fn announcing_a_large_frame_takes_no_memory() {
        let bytes = masked([data(Data::Binary, &vec![0; FRAME_BYTES_MAX], true)]);
        let mut decoder = Decoder::default();
        decoder.feed(&bytes[..20], |_| Ok(())).unwrap();
        assert!(decoder.memory_bytes() < 100);
    }

    #[test]
    fn frames_that_break_the_protocol_or_the_limit_close_the_socket() {
        let half = vec![0; FRAME_BYTES_MAX / 2 + 1];
        let cases = [
            (masked([data(Data::Continue, b"", true)]), CloseCode::Protocol),
            (masked([data(Data::Binary, b"", false), data(Data::Binary, b"", true)]), CloseCode::Protocol),
            (masked([Frame::ping(vec![0; 126])]), CloseCode::Protocol),
            (vec![0x82, 0], CloseCode::Protocol),
            (vec![0x83, 0x80, 0, 0, 0, 0], CloseCode::Protocol),
            ([&[0x82, 0xff][..], &[0xff; 12]].concat(), CloseCode::Size),
            (masked([data(Data::Binary, &half, false), data(Data::Continue, &half, true)]), CloseCode::Size),
        ];
        for (bytes, code) in cases {
            assert_eq!(Decoder::default().feed(&bytes, |_| Ok(())).unwrap_err().code, code);
        }
    }
}
