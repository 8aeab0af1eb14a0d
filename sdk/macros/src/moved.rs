//! `moved!`.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::ext::IdentExt;
use syn::parse::{Parse, ParseStream};
use syn::punctuated::Punctuated;
use syn::{Error, Ident, Token};

use crate::lines::{in_the_declarations, is_the_module, item};

/// Expressions for a type's old path and its new one, as labels have them.
pub(crate) struct Moved(Tokens, Tokens);

impl Parse for Moved {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let from = path(input)?;
        input.parse::<Token![=>]>()?;
        Ok(Self(from, path(input)?))
    }
}

impl Moved {
    pub(crate) fn expand(self) -> Tokens {
        let Self(from, to) = self;
        in_the_declarations(&item("moved", from, quote!(("to", #to)), quote!(&[])))
    }
}

fn path(input: ParseStream) -> syn::Result<Tokens> {
    let path = Punctuated::<Ident, Token![::]>::parse_separated_nonempty_with(input, Ident::parse_any)?;
    if path[0] == "self" || path[0] == "super" {
        return Err(Error::new_spanned(&path[0], "this path must begin with `crate` or a library's name"));
    }
    // `module_path!` keeps an `r#`, and a type's name does not.
    let segments =
        path.iter().enumerate().map(|(at, it)| if at + 1 < path.len() { it.clone() } else { it.unraw() });
    let text = Vec::from_iter(segments.map(|it| it.to_string())).join("::");
    Ok(match text.strip_prefix("crate").filter(|_| path[0] == "crate") {
        Some(rest) if is_the_module() => quote!(#rest),
        Some(rest) => quote!(concat!(env!("CARGO_CRATE_NAME"), #rest)),
        None => quote!(#text),
    })
}
