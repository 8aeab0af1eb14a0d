//! The options of `#[stored]`, which give a map indexes.
//!
//! An index names fields, and has no code of its own. So its definition is all in its entries' type, which replicas guard.

use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::ext::IdentExt;
use syn::parse::{Parse, ParseStream};
use syn::{Error, Ident, ItemConst, Token, Type, parenthesized};

use crate::declared::item_arguments;
use crate::lines::{in_the_schema, is_for_a_module, is_the_module, item};

#[derive(Default)]
pub(crate) struct Indexes {
    all: Vec<Index>,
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
                // Replicas know a map's conversions, so these names say nothing.
                list.parse_terminated(Ident::parse, Token![,])?;
            } else if word == "index" || word == "dropped" {
                let (name, _): (Ident, Token![,]) = (list.parse()?, list.parse()?);
                let field = |input: ParseStream| {
                    let (name, _): (_, Token![:]) = (Ident::parse_any(input)?, input.parse()?);
                    Ok((name, input.parse()?))
                };
                let fields = list.parse_terminated(field, Token![,])?.into_iter().collect();
                indexes.all.push(Index { name, fields, is_dropped: word == "dropped" });
            } else {
                return Err(Error::new_spanned(word, "expected `index` or `dropped`"));
            }
            input.parse::<Option<Token![,]>>()?;
        }
        Ok(indexes)
    }
}

impl Indexes {
    pub(crate) fn declare(&self, constant: &ItemConst) -> syn::Result<Tokens> {
        if self.all.is_empty() {
            return Ok(quote!());
        }
        let [key, value] = item_arguments(&constant.ty)[..] else {
            return Err(Error::new_spanned(&constant.ty, "only a `Map<K, V>` can have an index"));
        };
        Ok(self.all.iter().map(|index| index.declare(constant, [key, value])).collect())
    }
}

impl Index {
    fn declare(&self, ItemConst { vis, ident: map, .. }: &ItemConst, [key, value]: [&Type; 2]) -> Tokens {
        let (constant, name) = (&self.name, self.name.to_string().to_lowercase());
        let capitalized = |word: &str| {
            String::from_iter(word.chars().take(1).flat_map(char::to_uppercase).chain(word.chars().skip(1)))
        };
        let entry =
            format_ident!("{}", String::from_iter(name.split('_').map(capitalized)), span = constant.span());
        let (entries, state) = (format_ident!("{constant}_ENTRIES"), format_ident!("{constant}_STATE"));
        let state_name = format!("{name}_state");
        let [begin, pace, step] = ["", "_pace", "_step"].map(|part| format_ident!("build_{name}{part}"));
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
        let indexed = if self.is_dropped { quote!("") } else { quote!(#map.name()) };
        let line = item("index", &name, quote!(("map", #indexed), ("used_if", #map.marker())), quote!(&[]));
        let line = in_the_schema(is_for_a_module(), &line);
        let hook = (is_the_module() && !self.is_dropped).then(|| write_hook(constant));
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
                entries: #entries, state: #state, map: #map, entry_of: #entry_of, set_step: #step::at, set_pace: #pace::at,
            };

            #line
            #hook

            #[::tess_cell::timer]
            fn #begin() {
                #constant.begin();
            }

            #[::tess_cell::timer]
            fn #pace(pace: ::tess_cell::Pace) {
                #constant.pace(pace);
            }

            #[::tess_cell::timer]
            fn #step(rows: u32) {
                #constant.step(rows);
            }
        }
    }
}

/// Shows the index every write, whichever crate or constant makes it. No macro sees all of a module, so the linker makes the list.
fn write_hook(index: &Ident) -> Tokens {
    quote! {
        #[allow(unsafe_code)]
        const _: () = {
            static __HOOK: ::tess_cell::expansion::WriteHook =
                ::tess_cell::expansion::WriteHook::new(|__place, __new| #index.before_write(__place, __new));
            extern "C" fn __register() {
                __HOOK.register();
            }
            #[used]
            #[unsafe(link_section = ".init_array")]
            static __CONSTRUCTOR: extern "C" fn() = __register;
        };
    }
}
