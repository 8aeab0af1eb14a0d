//! `#[stored]`.

use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::{Expr, Generics, Ident, ItemConst, parse_quote};

use crate::declared::{Declaration, item_arguments};
use crate::index::Indexes;
use crate::lines::{crate_release, in_the_declarations, in_the_interface, in_the_schema, is_a_library, item};

/// What the markers of all this crate's items start with.
pub(crate) fn crate_marker() -> Tokens {
    let release = crate_release();
    quote!(concat!("tess.uses ", #release, " "))
}

pub(crate) fn expand(mut constant: ItemConst, indexes: &Indexes) -> syn::Result<Tokens> {
    // A library's item belongs to the schema only if the module's code uses it, which keeps this text in the module's data.
    let prefix = crate_marker();
    let marker = match is_a_library() {
        true => quote!(concat!(#prefix, module_path!(), " ", line!(), " ", column!(), ";")),
        false => quote!(""),
    };
    if let Expr::Call(call) = &mut *constant.expr
        && let Expr::Path(function) = &mut *call.func
        && let Some(last) = function.path.segments.last_mut().filter(|last| last.ident == "new")
    {
        last.ident = Ident::new("declared", last.ident.span());
        call.args.push(parse_quote!(#marker));
    }
    let indexes = indexes.declare(&constant)?;
    let ItemConst { ident, ty, .. } = &constant;
    let types = quote!(<#ty as ::tess_cell::expansion::Stored>::TYPES);
    let line = |texts| item(quote!(#ident.kind()), quote!(#ident.name()), texts, types.clone());
    let own = in_the_interface(&line(quote!()));
    let borrowed = in_the_schema(is_a_library(), &line(quote!(("used_if", #ident.marker()))));
    let declare = |kind, declaration: Declaration, shape| {
        let (declared, witness) = (declaration.around("", shape), declaration.witness());
        let (texts, types) = (quote!(("used_if", #ident.marker())), quote!(&[("declared", #declared)]));
        let line = in_the_declarations(&item(kind, quote!(#ident.name()), texts, types));
        quote!(#line #witness)
    };
    let generics = Generics::default();
    let [key, value] =
        ["key", "value"].map(|part| Declaration::new(&format_ident!("{}_{part}", *ident), &generics));
    let (key, value) = match item_arguments(ty)[..] {
        [of_key, of_value] => (Some((quote!("key"), key.of_members([of_key]))), value.of_members([of_value])),
        [of_value] => (None, value.of_members([of_value])),
        // Only the compiler knows whether an alias is of a map.
        _ => (Some((quote!(const { if #types.len() > 1 { "key" } else { "keyless" } }), key)), value),
    };
    let value =
        declare(quote!(#ident.kind()), value.of_item(ty), quote!(const { #types[#types.len() - 1].1 }));
    let key = key.map(|(kind, key)| declare(kind, key, quote!(const { #types[0].1 })));
    Ok(quote!(#constant #own #borrowed #key #value #indexes))
}
