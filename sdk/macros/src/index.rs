//! The options of `#[stored]`, which give a map indexes.
//!
//! An index names fields, and has no code of its own. So its definition is all in its entries' type, which replicas guard.

use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::ext::IdentExt;
use syn::parse::{Parse, ParseStream};
use syn::{Error, Ident, ItemConst, Token, Type, parenthesized, parse_quote};

use crate::declared::item_arguments;

#[derive(Default)]
pub(crate) struct Indexes {
    all: Vec<Index>,
    /// The map's conversions.
    after: Vec<String>,
}

struct Index {
    name: Ident,
    fields: Vec<(Ident, Type)>,
    is_dropped: bool,
}

impl Parse for Indexes {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let mut indexes = Self::default();
        while !input.is_empty() {
            let (word, list): (Ident, _);
            word = input.parse()?;
            parenthesized!(list in input);
            if word == "after" {
                let names = list.parse_terminated(Ident::parse, Token![,])?;
                indexes.after.extend(names.iter().map(|name| name.unraw().to_string()));
            } else if word == "index" || word == "dropped" {
                let (name, _): (Ident, Token![,]) = (list.parse()?, list.parse()?);
                let field = |input: ParseStream| {
                    let (name, _): (_, Token![:]) = (Ident::parse_any(input)?, input.parse()?);
                    Ok((name, input.parse()?))
                };
                let fields = list.parse_terminated(field, Token![,])?.into_iter().collect();
                indexes.all.push(Index { name, fields, is_dropped: word == "dropped" });
            } else {
                return Err(Error::new_spanned(word, "expected `index`, `dropped` or `after`"));
            }
            input.parse::<Option<Token![,]>>()?;
        }
        indexes.after.sort();
        Ok(indexes)
    }
}

impl Indexes {
    /// Has the map update its indexes, and returns their declarations.
    pub(crate) fn attach_to(&self, constant: &mut ItemConst) -> syn::Result<Tokens> {
        if self.all.is_empty() {
            return Ok(quote!());
        }
        let [key, value] = item_arguments(&constant.ty)[..] else {
            return Err(Error::new_spanned(&constant.ty, "only a `Map<K, V>` can have an index"));
        };
        let (names, after, map) = (self.all.iter().map(|it| &it.name), &self.after, &constant.expr);
        let declarations =
            self.all.iter().map(|index| index.declare(constant, [key, value], after)).collect();
        *constant.expr = parse_quote! {
            <::tess_cell::Map<#key, #value>>::indexed(#map, |__key, __new| { #(#names.update(__key, __new);)* }, &[#(#after),*])
        };
        Ok(declarations)
    }
}

impl Index {
    fn declare(
        &self,
        ItemConst { vis, ident: map, .. }: &ItemConst,
        [key, value]: [&Type; 2],
        after: &[String],
    ) -> Tokens {
        let (constant, name) = (&self.name, self.name.to_string().to_lowercase());
        let capitalized = |word: &str| {
            String::from_iter(word.chars().take(1).flat_map(char::to_uppercase).chain(word.chars().skip(1)))
        };
        let entry =
            format_ident!("{}", String::from_iter(name.split('_').map(capitalized)), span = constant.span());
        let (entries, state) = (format_ident!("{constant}_ENTRIES"), format_ident!("{constant}_STATE"));
        let (state_name, timer) = (format!("{name}_state"), format_ident!("build_{name}"));
        let member = |(field, _): &(Ident, Type)| match field == "self" {
            true => (format_ident!("value"), quote!(__value)),
            false => (field.clone(), quote!(__value.#field)),
        };
        let (fields, sources): (Vec<_>, Vec<_>) = self.fields.iter().map(member).unzip();
        let types = self.fields.iter().map(|(_, kind)| kind);
        let entry_of = match self.is_dropped {
            true => quote!(None),
            false => quote!(Some(|key, __value| #entry { #(#fields: #sources,)* key })),
        };
        let after = String::from_iter(after.iter().map(|name| format!(" {name}")));
        quote! {
            #[doc = concat!("An entry of the index `", #name, "`.")]
            #[::tess_cell::data(key)]
            #[allow(dead_code, missing_docs)]
            #vis struct #entry { #(pub #fields: #types,)* pub key: #key }

            #[::tess_cell::stored]
            const #entries: ::tess_cell::Map<#entry, ()> = ::tess_cell::Map::new(#name);
            #[::tess_cell::stored]
            const #state: ::tess_cell::Value<::tess_cell::IndexState> = ::tess_cell::Value::new(#state_name);

            #[allow(missing_docs)]
            #vis const #constant: ::tess_cell::Index<#entry, #key, #value> = ::tess_cell::Index {
                entries: #entries, state: #state, map: #map, entry_of: #entry_of, after: #after, set_timer: #timer::at,
            };

            #[::tess_cell::timer]
            fn #timer() {
                #constant.step();
            }
        }
    }
}
