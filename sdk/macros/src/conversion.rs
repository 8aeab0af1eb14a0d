//! `#[convert]`, `replaces!`, and the place of an `#[upgrade]` handler among the module's conversions.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::ext::IdentExt;
use syn::parse::{Parse, ParseStream};
use syn::{Error, FnArg, Ident, ItemFn, LitStr, Path, ReturnType, Token};

use crate::lines::{export, in_the_schema, is_a_library, is_the_module, item, type_of};

/// The conversion before this one, as `after = name`. It is empty for the first.
#[derive(Default)]
pub(crate) struct After(pub(crate) String);

impl Parse for After {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        Ok(Self(option(input, &["after"])?.1))
    }
}

/// Parses nothing, or one of the words, `=` and a conversion's name.
fn option(input: ParseStream, words: &[&str]) -> syn::Result<(String, String)> {
    input.parse::<Option<Token![,]>>()?;
    if input.is_empty() {
        return Ok(Default::default());
    }
    let word: Ident = input.parse()?;
    if !words.iter().any(|it| word == it) {
        return Err(Error::new_spanned(word, format!("expected `{}`", words.join("` or `"))));
    }
    input.parse::<Token![=]>()?;
    let name: Ident = input.parse()?;
    input.parse::<Option<Token![,]>>()?;
    Ok((word.to_string(), name.unraw().to_string()))
}

/// What `#[convert(..)]` is given: the stored item, and the conversion before.
pub(crate) struct Options(Path, After);

impl Parse for Options {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        Ok(Self(input.parse()?, input.parse()?))
    }
}

pub(crate) fn expand(Options(stored, After(after)): Options, function: ItemFn) -> syn::Result<Tokens> {
    let signature = &function.sig;
    let (ident, name) = (&signature.ident, signature.ident.unraw().to_string());
    let (key, from, to) = match (&Vec::from_iter(&signature.inputs)[..], &signature.output) {
        ([FnArg::Typed(old)], ReturnType::Type(_, new)) => (quote!(), &old.ty, new),
        ([_, FnArg::Typed(old)], ReturnType::Type(_, new)) => {
            (quote!(#stored.read_key(__key),), &old.ty, new)
        }
        _ => {
            let why = "a conversion is `fn(old: Old) -> New`, or for a map `fn(key: Key, old: Old) -> New`";
            return Err(Error::new_spanned(signature, why));
        }
    };
    let entry = export(&format!("convert:{name}"), quote!(run_convert(|__key, __old| #ident(#key __old))));
    let (from, to, place) = (type_of(from), type_of(to), quote!((#stored.kind(), #stored.name())));
    let own =
        item("conversion", &name, quote!(("after", #after), #place), quote!(&[("from", #from), ("to", #to)]));
    // A library's handlers are not exported, so a module that uses the item must have this conversion itself.
    let required = item("requires", &name, quote!(("used_if", #stored.marker())), quote!(&[]));
    let (own, required) = (in_the_schema(is_the_module(), &own), in_the_schema(is_a_library(), &required));
    Ok(quote!(#function #entry #own #required))
}

/// What `replaces!` is given: a module's hash, and which conversions its cells have had.
pub(crate) struct Replaces(String, (String, String));

impl Parse for Replaces {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let literal: LitStr = input.parse()?;
        let hash = literal.value().to_ascii_lowercase();
        if hash.len() != 64 || !hash.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Err(Error::new_spanned(literal, "a module's hash has 64 hex digits"));
        }
        Ok(Self(hash, option(input, &["after", "before"])?))
    }
}

impl Replaces {
    pub(crate) fn expand(self) -> Tokens {
        let Self(hash, (word, conversion)) = self;
        in_the_schema(is_the_module(), &item("replaces", hash, quote!((#word, #conversion)), quote!(&[])))
    }
}
