//! `#[data]`.

use proc_macro2::{Delimiter, TokenStream as Tokens, TokenTree};
use quote::quote;
use syn::ext::IdentExt;
use syn::punctuated::Punctuated;
use syn::{Attribute, Data, DeriveInput, Error, Fields, Ident, Item, Meta, Token, Type, parse_quote};

use crate::declared::{self, Declaration};
use crate::lines::type_of;

pub(crate) fn expand_item(item: Tokens) -> syn::Result<Tokens> {
    match syn::parse2(item.clone())? {
        Item::Type(alias) => declared::alias(alias),
        Item::Impl(description) => declared::by_hand(description),
        _ => expand(syn::parse2(item)?),
    }
}

fn expand(item: DeriveInput) -> syn::Result<Tokens> {
    check_attributes(&item)?;
    let (shape, options) = match &item.data {
        Data::Struct(data) => (shape_of(&data.fields), quote!()),
        Data::Enum(data) => {
            let names = data.variants.iter().map(|variant| variant.ident.unraw().to_string());
            let shapes = data.variants.iter().map(|variant| shape_of(&variant.fields));
            (quote!(::tess_cell::Type::Enum(&[#((#names, #shapes)),*])), quote!(use_discriminant = false))
        }
        Data::Union(_) => return Err(Error::new_spanned(item, "a union has no encoding")),
    };
    if let Some(parameter) =
        item.generics.const_params().find(|it| !is_an_arrays_length(shape.clone(), &it.ident))
    {
        let why = "`#[data]` cannot describe a const parameter unless it is the length of an array in a field, so an upgrade could change it unseen: \
                   give each of its values a type of its own";
        return Err(Error::new_spanned(parameter, why));
    }
    let mut generics = item.generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(::tess_cell::Describe));
    }
    let (parameters, arguments, bounds) = generics.split_for_impl();
    let (name, label) = (&item.ident, item.ident.unraw().to_string());
    let members = match &item.data {
        Data::Struct(data) => named_members(&data.fields),
        Data::Enum(data) => data.variants.iter().flat_map(|variant| named_members(&variant.fields)).collect(),
        Data::Union(_) => Vec::new(),
    };
    let named = quote!(::tess_cell::Type::Named(#label, &#shape));
    let declaration = Declaration::new(name, &generics).of_members(&members);
    let (described, line) = (declaration.around(&label, named), declared::type_line(&label));
    let witness = declaration.witness();
    Ok(quote! {
        #line
        #witness

        #[derive(::tess_cell::borsh::BorshSerialize, ::tess_cell::borsh::BorshDeserialize)]
        #[borsh(crate = "::tess_cell::borsh", #options)]
        #item

        impl #parameters ::tess_cell::Describe for #name #arguments #bounds {
            const TYPE: ::tess_cell::Type = #described;
        }
    })
}

/// This macro sees every member, before `cfg` or Borsh's own options have removed or changed any. Its description would then
/// be false, and tools would store and show wrong values.
fn check_attributes(item: &DeriveInput) -> syn::Result<()> {
    fn of_fields(fields: &Fields) -> impl Iterator<Item = &Attribute> {
        fields.iter().flat_map(|field| &field.attrs)
    }
    let of_members: Vec<_> = match &item.data {
        Data::Struct(data) => of_fields(&data.fields).collect(),
        Data::Enum(data) => {
            data.variants.iter().flat_map(|it| it.attrs.iter().chain(of_fields(&it.fields))).collect()
        }
        Data::Union(_) => Vec::new(),
    };
    match of_members.into_iter().find(|attribute| changes_the_encoding(&attribute.meta)) {
        Some(attribute) => Err(Error::new_spanned(
            attribute,
            "`#[data]` cannot describe a member with `cfg` or `borsh`: put `cfg` on the whole type, or write its `Describe` by hand",
        )),
        None => Ok(()),
    }
}

fn changes_the_encoding(attribute: &Meta) -> bool {
    match attribute {
        Meta::List(list) if list.path.is_ident("cfg_attr") => list
            .parse_args_with(Punctuated::<Meta, Token![,]>::parse_terminated)
            .map_or(true, |inner| inner.iter().skip(1).any(changes_the_encoding)),
        _ => attribute.path().is_ident("cfg") || attribute.path().is_ident("borsh"),
    }
}

/// Only there is its value sure to show in the description. Another type, such as an alias, may ignore it.
fn is_an_arrays_length(tokens: Tokens, name: &Ident) -> bool {
    tokens.into_iter().any(|token| {
        let TokenTree::Group(group) = token else { return false };
        let words = Vec::from_iter(group.stream().into_iter().map(|token| token.to_string()));
        group.delimiter() == Delimiter::Bracket && words.ends_with(&[";".into(), name.to_string()])
            || is_an_arrays_length(group.stream(), name)
    })
}

/// The types of the fields. Those without names count as one tuple, since only their order tells them apart.
fn named_members(fields: &Fields) -> Vec<Type> {
    let types = fields.iter().map(|field| field.ty.clone());
    match fields {
        Fields::Unnamed(_) if fields.len() > 1 => vec![parse_quote!((#(#types),*))],
        _ => types.collect(),
    }
}

fn shape_of(fields: &Fields) -> Tokens {
    let types = fields.iter().map(|field| type_of(&field.ty));
    match fields {
        Fields::Named(_) => {
            let names = fields.iter().flat_map(|field| &field.ident).map(|name| name.unraw().to_string());
            quote!(::tess_cell::Type::Struct(&[#((#names, #types)),*]))
        }
        // A wrapper adds nothing to the encoding, so it adds nothing to the JSON either.
        _ if fields.len() == 1 => quote!(#(#types)*),
        _ => quote!(::tess_cell::Type::Tuple(&[#(#types),*])),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 260.
    #[test]
    fn a_const_parameter_that_the_description_would_lack_is_refused() {
        assert!(
            expand(parse_quote!(
                struct Fixed<const DECIMALS: u32>(u64);
            ))
            .is_err()
        );
        assert!(
            expand(parse_quote!(
                struct Row<const SEATS: usize>(Vec<[u8; SEATS]>);
            ))
            .is_ok()
        );
        for hidden in ["struct Fixed<const TYPE: usize>(u64);", "struct Fixed<const D: usize>(Units<D>);"] {
            assert!(expand(syn::parse_str(hidden).unwrap()).is_err(), "{hidden}");
        }
    }

    /// Bug 145.
    #[test]
    fn a_member_that_may_not_be_encoded_as_it_is_written_is_refused() {
        let is_refused = |text| expand(syn::parse_str(text).unwrap()).is_err();

        assert!(is_refused("enum Tier { #[cfg(test)] Trial, Free, Paid }"));
        assert!(is_refused("enum Tier { Paid(#[borsh(skip)] u8, u8) }"));
        assert!(is_refused("struct Purse { #[borsh(skip)] cached: u64, balance: u64 }"));
        assert!(is_refused("struct Purse { #[cfg_attr(test, borsh(skip))] cached: u64 }"));
        assert!(!is_refused(
            "struct Purse { #[cfg_attr(test, serde(skip))] #[doc = \"Pence\"] balance: u64 }"
        ));
    }
}
