//! Rust source as a flat list of tokens, which serves for macros' arguments too.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, Spacing, TokenStream, TokenTree};
use quote::ToTokens;

/// Leaves out the trailing commas that a formatter adds and removes.
pub(super) fn of(source: &impl ToTokens) -> Vec<String> {
    let mut words = Vec::new();
    append(source.to_token_stream(), &mut words);
    words
}

fn append(tokens: TokenStream, words: &mut Vec<String>) {
    let mut tokens = tokens.into_iter().peekable();
    while let Some(token) = tokens.next() {
        match token {
            TokenTree::Group(group) => {
                let [open, close] = match group.delimiter() {
                    Delimiter::Brace => ["{", "}"],
                    Delimiter::Bracket => ["[", "]"],
                    Delimiter::Parenthesis | Delimiter::None => ["(", ")"],
                };
                words.push(open.into());
                append(group.stream(), words);
                words.pop_if(|last| last == ",");
                words.push(close.into());
            }
            TokenTree::Punct(it)
                if it.as_char() == ':'
                    && it.spacing() == Spacing::Joint
                    && tokens.next_if(|next| next.to_string() == ":").is_some() =>
            {
                words.push("::".into());
            }
            TokenTree::Literal(literal) => {
                // A format string can name a constant.
                let text = literal.to_string();
                let named = text.split('{').skip(1).filter_map(|rest| Some(rest.split_once(['}', ':'])?.0));
                words.extend(named.map(String::from));
                words.push(text);
            }
            token => words.push(token.to_string()),
        }
    }
}

pub(super) fn is_name(word: &str) -> bool {
    word.starts_with(|first: char| first.is_alphabetic() || first == '_') && !word.ends_with(['"', '\'', '#'])
}

/// The paths that may name an item. Fields, methods and local variables are left out.
pub(super) fn paths(words: &[String]) -> Vec<Vec<String>> {
    let word =
        |at: usize, offset| at.checked_add_signed(offset).and_then(|at| words.get(at)).map_or("", |it| it);
    let body = words.iter().position(|word| word == "{").unwrap_or(0);
    let binds = |at: &usize| {
        words[*at].starts_with(char::is_lowercase)
            && (matches!(word(*at, -1), "let" | "for") || *at < body && word(*at, 1) == ":")
    };
    let variables = BTreeSet::from_iter((0..words.len()).filter(binds).map(|at| &words[at]));
    let starts_path = |at: &usize| {
        let is_member = word(*at, -1) == "." && word(*at, -2) != "." || word(*at, 1) == ":";
        let is_variable = variables.contains(&words[*at]) && !matches!(word(*at, 1), "(" | "::" | "!");
        let continues = word(*at, -1) == "::" && is_name(word(*at, -2));
        is_name(&words[*at]) && word(*at, -1) != "fn" && !is_member && !is_variable && !continues
    };
    let path = |mut at: usize| {
        let mut path = vec![words[at].clone()];
        while word(at, 1) == "::" && is_name(word(at, 2)) {
            at += 2;
            path.push(words[at].clone());
        }
        // By themselves these are a receiver or a visibility, and not a module.
        let is_keyword = matches!(word(at, 0), "self" | "super" | "crate") && word(at, 1) != "::";
        (!is_keyword).then_some(path)
    };
    (0..words.len()).filter(starts_path).filter_map(path).collect()
}

pub(super) fn without_modules(words: &[String], is_module: impl Fn(&[String]) -> bool) -> Vec<&str> {
    let (mut kept, mut path, mut words) = (Vec::new(), Vec::new(), words.iter().peekable());
    while let Some(word) = words.next() {
        path.push(word.clone());
        if words.next_if(|next| *next == "::" && is_module(&path)).is_none() {
            path.clear();
            kept.push(word.as_str());
        }
    }
    kept
}
