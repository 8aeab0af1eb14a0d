//! The attributes of the cell SDK. Use them through `tess-cell`.

mod data;
mod handler;

use handler::Kind;
use proc_macro::TokenStream;
use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::parse::{Nothing, Parse};

/// A handler that clients and other cells can call by its name. Also makes `name::call(to, &args..)`.
#[proc_macro_attribute]
pub fn call(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |function| handler::expand(Kind::Call, function))
}

/// A handler for the answer to a call. It takes the context saved with the call, then an `Answer`. Only the
/// platform can run it. Also makes `name::with(&context..)`.
#[proc_macro_attribute]
pub fn answer(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |function| handler::expand(Kind::Answer, function))
}

/// A handler that runs at a block time which this cell chose. Also makes `name::at(time_us, &args..)`.
#[proc_macro_attribute]
pub fn timer(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |function| handler::expand(Kind::Timer, function))
}

/// The handler that runs once, when the cell is created.
#[proc_macro_attribute]
pub fn init(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |function| handler::expand(Kind::Init, function))
}

/// The handler that runs when a cell is upgraded to this module.
///
/// Name it for its conversion, and remove it once that is done: `tess deploy` refuses a handler whose name the cell's present
/// module has too, unless that name is `on_every_upgrade`.
#[proc_macro_attribute]
pub fn upgrade(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |function| handler::expand(Kind::Upgrade, function))
}

/// Lets a struct or enum be an argument, a reply or a stored value: derives Borsh and a description.
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, data::expand)
}

/// Lists a constant `Value` or `Map` in the module's interface, so that tools can read it by name.
#[proc_macro_attribute]
pub fn stored(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |constant: syn::ItemConst| {
        let syn::ItemConst { ident, ty, .. } = &constant;
        let stored = quote!(<#ty as ::tess_cell::expansion::Stored>);
        // A library's items are in the same store as the module's own.
        let description = describe(
            quote!(#stored::KIND),
            quote!(#ident.name()),
            [(); 2].map(|()| quote!(#stored::TYPES)),
            is_for_a_module(),
        );
        Ok(quote!(#constant #description))
    })
}

fn expand<T: Parse>(
    options: TokenStream,
    item: TokenStream,
    expand: impl FnOnce(T) -> syn::Result<Tokens>,
) -> TokenStream {
    let expanded = syn::parse::<Nothing>(options).and_then(|_| expand(syn::parse(item)?));
    expanded.unwrap_or_else(syn::Error::into_compile_error).into()
}

/// Whether `tess-build` is building this crate, as a module or as a library of one.
fn is_for_a_module() -> bool {
    std::env::var_os("TESS_MODULE").is_some()
}

/// Whether this is the very crate that is being built as a module.
fn is_the_module() -> bool {
    is_for_a_module() && std::env::var_os("CARGO_PRIMARY_PACKAGE").is_some()
}

/// Puts an attribute on an item only in the crate that is being built as a module. A cell can then depend
/// on another cell's crate for its types without exporting that cell's handlers as its own.
fn in_the_module(attribute: Tokens, item: Tokens) -> Tokens {
    with_attribute_if(is_the_module(), attribute, item)
}

fn with_attribute_if(is_wanted: bool, attribute: Tokens, item: Tokens) -> Tokens {
    let attribute = is_wanted.then(|| quote!(#[unsafe(#attribute)]));
    quote! {
        #[allow(unsafe_code, dead_code)]
        const _: () = {
            #attribute
            #item
        };
    }
}

/// Adds a line to the interface, and if `is_kept` to the two descriptions of the bytes that outlast an upgrade. The linker joins sections of one name.
fn describe(kind: Tokens, name: Tokens, [types, kept_types]: [Tokens; 2], is_kept: bool) -> Tokens {
    let line = |is_wanted, section: &str, variant: Tokens, types: &Tokens| {
        let item = quote!(::tess_cell::expansion::Item { kind: #kind, name: #name, types: #types, section: ::tess_cell::expansion::Section::#variant });
        let line = quote!(static __DESCRIPTION: [u8; #item.json_len()] = #item.json(););
        with_attribute_if(is_wanted, quote!(link_section = #section), line)
    };
    let interface = line(is_the_module(), "tess.interface", quote!(Interface), &types);
    let kept = line(is_kept, "tess.kept", quote!(Kept), &kept_types);
    let named = line(is_kept, "tess.named", quote!(Named), &kept_types);
    quote!(#interface #kept #named)
}

fn type_of(rust: impl quote::ToTokens) -> Tokens {
    quote!(<#rust as ::tess_cell::Describe>::TYPE)
}
