//! The digest of a conversion's source. A name alone does not identify a conversion, since a later release, another branch or a
//! library may give it to other code.
//!
//! Deployed modules hold these digests, so the same source must give the same digest for good.

use proc_macro2::{Delimiter, TokenStream as Tokens, TokenTree};

/// FNV-1a, in hex. It ignores comments, what a formatter may change, and the module in which a type is, such as `v1::`.
pub(crate) fn digest(source: Tokens) -> String {
    let mut words = Vec::new();
    add_words(source, &mut words);
    let add_byte = |hash: u32, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193);
    format!("{:08x}", words.join(" ").bytes().fold(0x811c_9dc5, add_byte))
}

fn add_words(source: Tokens, words: &mut Vec<String>) {
    for token in source {
        match token {
            TokenTree::Group(group) => {
                // A formatter adds and removes the braces round a closure's or an arm's one expression.
                let is_optional = matches!(&words[..], [.., last] if last == "|")
                    || matches!(&words[..], [.., first, second] if [first, second] == ["=", ">"]);
                let has_statements = group.stream().into_iter().any(|token| token.to_string() == ";");
                let marks = match group.delimiter() {
                    Delimiter::Parenthesis => Some(["(", ")"]),
                    Delimiter::Bracket => Some(["[", "]"]),
                    Delimiter::Brace if has_statements || !is_optional => Some(["{", "}"]),
                    Delimiter::Brace | Delimiter::None => None,
                };
                words.extend(marks.map(|[open, _]| open.into()));
                add_words(group.stream(), words);
                words.extend(marks.map(|[_, close]| close.into()));
            }
            TokenTree::Punct(mark) if mark.as_char() == ',' => {}
            token => {
                let word = token.to_string();
                // A constant's module counts, unlike a type's.
                while word.starts_with(char::is_uppercase)
                    && word.contains(char::is_lowercase)
                    && let [.., module, first, second] = &words[..]
                    && module.starts_with(char::is_lowercase)
                    && [first, second] == [":"; 2]
                {
                    words.truncate(words.len() - 3);
                }
                words.push(word);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    fn of(source: &str) -> String {
        super::digest(source.parse().unwrap())
    }

    #[test]
    fn a_digest_changes_with_the_code_but_not_with_its_layout() {
        let source = "match old { Tier::Paid(n) => Account { pence: (n + 1) * 100 } }";
        let laid_out = "match old {\n crate::v1::Tier::Paid(n) => {\n // Pence.\n v2::Account { pence: (n + 1) * 100, } } }";
        assert_eq!([of(source), of(laid_out)], ["fe57e191"; 2]);
        for (was, is) in [("100", "10"), ("(n + 1)", "n + 1"), ("Tier", "Rank")] {
            assert_ne!(of(source), of(&source.replace(was, is)));
        }
    }

    /// Bug 274.
    #[test]
    fn a_digest_changes_with_a_blocks_end_and_with_a_constants_module() {
        for (was, is) in [
            ("if p > 10 { p -= 1; p *= 100; }", "if p > 10 { p -= 1; } p *= 100;"),
            ("let f = || { p -= 1; p *= 100; };", "let f = || { p -= 1; }; p *= 100;"),
            ("old * pence::RATE", "old * mils::RATE"),
            ("[5, 2]", "[5; 2]"),
        ] {
            assert_ne!(of(was), of(is));
        }
    }
}
