//! `#[stored]`.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::{Expr, Generics, Ident, ItemConst, parse_quote};

use crate::declared::{arguments_of, declared, is_built_in};
use crate::lines::{
    crate_release, in_the_declarations, in_the_interface, in_the_schema, is_a_library, is_for_a_module, item,
};

/// What the markers of all this crate's items start with.
pub(crate) fn crate_marker() -> Tokens {
    let release = crate_release();
    quote!(concat!("tess.uses ", #release, " "))
}

pub(crate) fn expand(mut constant: ItemConst) -> Tokens {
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
    let ItemConst { ident, ty, .. } = &constant;
    let types = quote!(<#ty as ::tess_cell::expansion::Stored>::TYPES);
    let line = |texts| item(quote!(#ident.kind()), quote!(#ident.name()), texts, types.clone());
    let own = in_the_interface(&line(quote!()));
    let borrowed = in_the_schema(is_a_library(), &line(quote!(("used_if", #ident.marker()))));
    let declaration = |kind, written, shape| {
        let declared = declared("", &Generics::default(), written, shape);
        let (texts, types) = (quote!(("used_if", #ident.marker())), quote!(&[("declared", #declared)]));
        in_the_declarations(is_for_a_module(), &item(kind, quote!(#ident.name()), texts, types))
    };
    let (of_key, of_value) = (quote!(const { #types[0].1 }), quote!(const { #types[#types.len() - 1].1 }));
    let unwritten = parse_quote!(_);
    let (value, key) = if is_built_in(ty) {
        let mut written = arguments_of(ty);
        (Vec::from_iter(written.pop()), written.pop().map(|key| (quote!("key"), vec![key])))
    } else {
        // An alias's arguments need not be the key and the value, so it has a position that only another alias of an item shares.
        let kind = quote!(const { if #types.len() > 1 { "key" } else { "keyless" } });
        (vec![&unwritten, &**ty], Some((kind, Vec::new())))
    };
    let value = declaration(quote!(#ident.kind()), value, of_value);
    let key = key.map(|(kind, written)| declaration(kind, written, of_key));
    quote!(#constant #own #borrowed #key #value)
}
