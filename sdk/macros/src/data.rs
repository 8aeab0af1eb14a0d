//! `#[data]`.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::ext::IdentExt;
use syn::{Data, DeriveInput, Error, Fields, parse_quote};

use crate::type_of;

pub(crate) fn expand(item: DeriveInput) -> syn::Result<Tokens> {
    let (shape, options) = match &item.data {
        Data::Struct(data) => (shape_of(&data.fields), quote!()),
        Data::Enum(data) => {
            let names = data.variants.iter().map(|variant| variant.ident.unraw().to_string());
            let shapes = data.variants.iter().map(|variant| shape_of(&variant.fields));
            (quote!(::tess_cell::Type::Enum(&[#((#names, #shapes)),*])), quote!(use_discriminant = false))
        }
        Data::Union(_) => return Err(Error::new_spanned(item, "a union has no encoding")),
    };
    let mut generics = item.generics.clone();
    for parameter in generics.type_params_mut() {
        parameter.bounds.push(parse_quote!(::tess_cell::Describe));
    }
    let (parameters, arguments, bounds) = generics.split_for_impl();
    let name = &item.ident;
    Ok(quote! {
        #[derive(::tess_cell::borsh::BorshSerialize, ::tess_cell::borsh::BorshDeserialize)]
        #[borsh(crate = "::tess_cell::borsh", #options)]
        #item

        impl #parameters ::tess_cell::Describe for #name #arguments #bounds {
            const TYPE: ::tess_cell::Type = #shape;
        }
    })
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
