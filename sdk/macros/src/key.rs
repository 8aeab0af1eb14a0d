//! `#[data(key)]`. It is asked for, because a type may have a `Key` by hand, whose stored bytes must keep their meaning.

use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::{Data, DeriveInput, Error, Fields, Ident, parse_quote};

/// The longest tuple that is a key.
const PREFIX_MEMBERS_MAX: usize = 4;

pub(crate) fn expand(option: &Ident, item: Tokens) -> syn::Result<Tokens> {
    let misused = || Error::new_spanned(option, "`#[data]` takes only `key`, on a struct or an enum");
    let mut item: DeriveInput = syn::parse2(item).ok().filter(|_| option == "key").ok_or_else(misused)?;
    item.generics.type_params_mut().for_each(|it| it.bounds.push(parse_quote!(::tess_cell::Key)));
    let (name, (parameters, arguments, bounds)) = (&item.ident, item.generics.split_for_impl());
    let (write, read, prefixes) = match &item.data {
        Data::Struct(data) => {
            let (pattern, write, read) = members(quote!(Self), &data.fields);
            (quote!(let #pattern = self; #write), read, prefixes(&data.fields))
        }
        Data::Enum(data) => {
            let arms = data.variants.iter().zip(0..=u8::MAX).map(|(variant, tag)| {
                let name = &variant.ident;
                let (pattern, write, read) = members(quote!(Self::#name), &variant.fields);
                (quote!(#pattern => { __out.push(#tag); #write }), quote!(#tag => #read,))
            });
            let (writes, reads): (Tokens, Tokens) = arms.unzip();
            let read = quote!(match <u8 as ::tess_cell::Key>::read(__bytes)? { #reads _ => None });
            (quote!(match self { #writes }), read, Vec::new())
        }
        Data::Union(_) => return Err(misused()),
    };
    Ok(quote! {
        impl #parameters ::tess_cell::Key for #name #arguments #bounds {
            fn write(&self, __out: &mut ::tess_cell::alloc::vec::Vec<u8>) { #write }

            fn read(__bytes: &mut &[u8]) -> ::core::option::Option<Self> { #read }
        }

        #(impl #parameters ::tess_cell::StartsWith<#prefixes> for #name #arguments #bounds {})*
    })
}

/// A pattern that binds the fields, the statements that write those, and an expression that reads the whole.
fn members(path: Tokens, fields: &Fields) -> (Tokens, Tokens, Tokens) {
    let names = Vec::from_iter(fields.members());
    let values = Vec::from_iter((0..names.len()).map(|index| format_ident!("__member{index}")));
    (
        quote!(#path { #(#names: #values),* }),
        quote!(#(::tess_cell::Key::write(#values, __out);)*),
        quote!(Some(#path { #(#names: ::tess_cell::Key::read(__bytes)?),* })),
    )
}

/// The type of the first field, and of each longer run of first fields that is not all of them.
fn prefixes(fields: &Fields) -> Vec<Tokens> {
    let types = Vec::from_iter(fields.iter().map(|field| &field.ty));
    let runs = (1..types.len()).take(PREFIX_MEMBERS_MAX).map(|count| &types[..count]);
    runs.map(|run| if let [only] = run { quote!(#only) } else { quote!((#(#run),*)) }).collect()
}
