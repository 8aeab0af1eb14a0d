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
    let tokens = Vec::from_iter(source);
    for (at, token) in tokens.iter().enumerate() {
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
                // The module of a constant or function counts, unlike a type's, even if that is one of a type's own.
                while is_camel_case(&word)
                    && !names_a_member(&tokens[at + 1..])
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

fn is_camel_case(word: &str) -> bool {
    word.starts_with(char::is_uppercase) && word.contains(char::is_lowercase)
}

/// Whether these tokens, which follow a type, go on to its constant or function, and not to a variant.
fn names_a_member(rest: &[TokenTree]) -> bool {
    matches!(rest, [TokenTree::Punct(first), TokenTree::Punct(second), member, ..]
        if [first.as_char(), second.as_char()] == [':'; 2] && !is_camel_case(&member.to_string()))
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

    /// Bugs 274 and 481.
    #[test]
    fn a_digest_changes_with_a_blocks_end_and_with_a_constants_module() {
        for (was, is) in [
            ("if p > 10 { p -= 1; p *= 100; }", "if p > 10 { p -= 1; } p *= 100;"),
            ("let f = || { p -= 1; p *= 100; };", "let f = || { p -= 1; }; p *= 100;"),
            ("old * pence::RATE", "old * mils::RATE"),
            ("old * pence::Unit::RATE", "old * mils::Unit::RATE"),
            ("pence::Unit::of(old)", "mils::Unit::of(old)"),
            ("[5, 2]", "[5; 2]"),
        ] {
            assert_ne!(of(was), of(is));
        }
    }
}
