//! Splits a byte stream into payloads, in memory bounded by the payload limit.

use std::io::{BufRead, Read};

use anyhow::{Result, ensure};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
const CRLF: &[u8] = b"\r\n";

/// Input that is not published, since a certified message cannot be withdrawn.
#[derive(Debug, PartialEq, thiserror::Error)]
pub(crate) enum InvalidPayload {
    #[error(
        "the payload is too large: it exceeds the committee's limit of max_payload_bytes = \
         {max_payload_bytes}; split it into smaller messages"
    )]
    Oversized { max_payload_bytes: usize },
    #[error(
        "--lines expects UTF-8 text, but found byte {byte:#04x} at offset {offset}; if the input \
         is UTF-16 or in another encoding, save it as UTF-8, or omit --lines to send it unchanged"
    )]
    Encoding { byte: u8, offset: usize },
    #[error(
        "--lines expects LF or CRLF line endings, but found a lone CR at offset {offset}; convert \
         the line endings, or omit --lines to send the input unchanged"
    )]
    LineEnding { offset: usize },
    #[error(
        "--lines found a byte-order mark at offset {offset} of a line; if files were concatenated, \
         end each with a line ending, or omit --lines to send the input unchanged"
    )]
    ByteOrderMark { offset: usize },
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Framing {
    /// The whole stream is one payload, byte for byte.
    Whole,
    /// Each non-empty line of UTF-8 is one payload, without its line ending or a byte-order mark.
    Lines,
}

pub(crate) struct PayloadReader<R> {
    source: R,
    framing: Framing,
    max_payload_bytes: usize,
    buffer: Vec<u8>,
    line_number: u64,
}

impl<R: BufRead> PayloadReader<R> {
    pub(crate) fn new(source: R, framing: Framing, max_payload_bytes: usize) -> Self {
        Self { source, framing, max_payload_bytes, buffer: Vec::new(), line_number: 0 }
    }

    /// The line, counted from 1, at which the latest payload or error starts.
    pub(crate) fn line_number(&self) -> u64 {
        self.line_number
    }

    /// Returns `None` at the end of the stream. An oversized payload fails before its end is read.
    pub(crate) fn read_payload(&mut self) -> Result<Option<Vec<u8>>> {
        let max_payload_bytes = self.max_payload_bytes;
        let payload = match self.framing {
            Framing::Whole => self.read_whole()?,
            Framing::Lines => self.read_nonempty_line()?,
        };
        let Some(payload) = payload else { return Ok(None) };
        ensure!(
            payload.len() <= max_payload_bytes,
            InvalidPayload::Oversized { max_payload_bytes }
        );
        if self.framing == Framing::Lines {
            validate_line(&payload)?;
        }
        Ok(Some(payload))
    }

    fn read_whole(&mut self) -> Result<Option<Vec<u8>>> {
        if self.line_number > 0 {
            return Ok(None);
        }
        self.line_number = 1;
        let mut payload = Vec::new();
        self.source.by_ref().take(self.max_payload_bytes as u64 + 1).read_to_end(&mut payload)?;
        Ok(Some(payload))
    }

    fn read_nonempty_line(&mut self) -> Result<Option<Vec<u8>>> {
        // A line that is truncated here is still oversized without its byte-order mark.
        let max_line_bytes = (BYTE_ORDER_MARK.len() + self.max_payload_bytes + CRLF.len()) as u64;
        loop {
            self.buffer.clear();
            self.line_number += 1;
            if self.source.by_ref().take(max_line_bytes).read_until(b'\n', &mut self.buffer)? == 0 {
                return Ok(None);
            }
            let mut line = self.buffer.as_slice();
            line = line.strip_suffix(CRLF).or(line.strip_suffix(b"\n")).unwrap_or(line);
            // Concatenated files have one each.
            line = line.strip_prefix(BYTE_ORDER_MARK).unwrap_or(line);
            if !line.is_empty() {
                return Ok(Some(line.to_vec()));
            }
        }
    }
}

fn validate_line(line: &[u8]) -> Result<(), InvalidPayload> {
    let reject_byte = |offset| InvalidPayload::Encoding { byte: line[offset], offset };
    let text = str::from_utf8(line).map_err(|error| reject_byte(error.valid_up_to()))?;
    // ASCII characters in UTF-16 or UTF-32 are valid UTF-8, with NUL bytes between them.
    if let Some(offset) = text.find('\0') {
        return Err(reject_byte(offset));
    }
    if let Some(offset) = text.find('\u{feff}') {
        return Err(InvalidPayload::ByteOrderMark { offset });
    }
    text.find('\r').map_or(Ok(()), |offset| Err(InvalidPayload::LineEnding { offset }))
}

#[cfg(test)]
mod tests {
    use std::io::{BufReader, repeat};

    use super::*;

    const MAX_PAYLOAD_BYTES: usize = 8;
    const OVERSIZED: InvalidPayload =
        InvalidPayload::Oversized { max_payload_bytes: MAX_PAYLOAD_BYTES };

    fn read_all(source: impl BufRead, framing: Framing) -> Result<Vec<String>> {
        let mut reader = PayloadReader::new(source, framing, MAX_PAYLOAD_BYTES);
        std::iter::from_fn(|| reader.read_payload().transpose())
            .map(|payload| Ok(String::from_utf8(payload?)?))
            .collect()
    }

    #[test]
    fn lines_lose_only_their_ending_and_the_byte_order_mark() {
        let input = "\u{feff}12345678\r\n\r\n\n \na\té\n\u{feff}c\nlast";
        let payloads = read_all(input.as_bytes(), Framing::Lines).unwrap();
        assert_eq!(payloads, ["12345678", " ", "a\té", "c", "last"]);
    }

    #[test]
    fn file_that_was_appended_to_an_unterminated_line_is_refused() {
        let error = read_all("a\u{feff}b\n".as_bytes(), Framing::Lines).unwrap_err();
        assert!(error.to_string().contains("byte-order mark at offset 1"), "{error}");
    }

    #[test]
    fn other_encodings_and_line_endings_are_refused_at_the_first_line() {
        use InvalidPayload::{Encoding, LineEnding};
        for (input, expected) in [
            (b"\xff\xfea\0\r\0\n\0".as_slice(), Encoding { byte: 0xff, offset: 0 }),
            (b"\xfe\xff\0a\0\n", Encoding { byte: 0xfe, offset: 0 }),
            (b"a\0\r\0\n\0", Encoding { byte: 0, offset: 1 }),
            (b"\n\0a\0\n\0", Encoding { byte: 0, offset: 0 }),
            (b"\0\0\0a\0\0\0\n", Encoding { byte: 0, offset: 0 }),
            (b"caf\xe9\n", Encoding { byte: 0xe9, offset: 3 }),
            (b"a\rb\r", LineEnding { offset: 1 }),
        ] {
            let read_first =
                |framing| PayloadReader::new(input, framing, MAX_PAYLOAD_BYTES).read_payload();
            assert_eq!(read_first(Framing::Lines).unwrap_err().downcast_ref(), Some(&expected));
            assert_eq!(read_first(Framing::Whole).unwrap().unwrap(), input);
        }
    }

    #[test]
    fn whole_input_is_one_unchanged_payload() {
        for input in ["", "\u{feff}a\r\n\n", "12345678"] {
            assert_eq!(read_all(input.as_bytes(), Framing::Whole).unwrap(), [input]);
        }
    }

    #[test]
    fn oversized_payload_is_never_split_or_truncated() {
        for framing in [Framing::Whole, Framing::Lines] {
            for (prefix, suffix) in [("", ""), ("", "\n"), ("\u{feff}", "\r\n")] {
                for excess_bytes in 1..8 {
                    let input = [prefix, &"x".repeat(MAX_PAYLOAD_BYTES + excess_bytes), suffix];
                    let error = read_all(input.concat().as_bytes(), framing).unwrap_err();
                    assert_eq!(error.downcast_ref(), Some(&OVERSIZED), "{input:?}");
                }
            }
            let error = read_all(BufReader::new(repeat(b'x')), framing).unwrap_err();
            assert_eq!(error.downcast_ref(), Some(&OVERSIZED));
        }
    }
}
