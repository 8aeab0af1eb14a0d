//! The exports and the lines of description that the attributes add to a module. The linker joins sections of one name.

use proc_macro2::TokenStream as Tokens;
use quote::{ToTokens, quote};

/// Whether `tess-build` is building this crate, as a module or as a library of one.
pub(crate) fn is_for_a_module() -> bool {
    std::env::var_os("TESS_MODULE").is_some()
}

/// Whether this is the very crate that is being built as a module.
pub(crate) fn is_the_module() -> bool {
    is_for_a_module() && std::env::var_os("CARGO_PRIMARY_PACKAGE").is_some()
}

pub(crate) fn is_a_library() -> bool {
    is_for_a_module() && !is_the_module()
}

/// The crate's name and version, by which `tess-build` finds its folder.
pub(crate) fn crate_release() -> Tokens {
    quote!(concat!(env!("CARGO_CRATE_NAME"), " ", env!("CARGO_PKG_VERSION")))
}

/// Exports a handler only from the crate that is being built as a module. A cell can then depend
/// on another cell's crate for its types without exporting that cell's handlers as its own.
pub(crate) fn export(name: &str, run: Tokens) -> Tokens {
    let entry = quote!(extern "C" fn __entry() -> u64 { ::tess_cell::expansion::#run });
    with_attribute_if(is_the_module(), quote!(export_name = #name), entry)
}

/// An expression for one line. `texts` and `types` are lists of pairs, each a field's name and its value.
pub(crate) fn item(kind: impl ToTokens, name: impl ToTokens, texts: Tokens, types: Tokens) -> Tokens {
    quote!(::tess_cell::expansion::Item { kind: #kind, name: #name, texts: &[#texts], types: #types })
}

/// Describes one of the module's own handlers or items, for clients and replicas.
pub(crate) fn in_the_interface(item: &Tokens) -> Tokens {
    let plain = line(is_the_module(), "tess.interface", quote!(Interface), item);
    let named = line(is_the_module(), "tess.named", quote!(Named), item);
    quote!(#plain #named)
}

/// Adds a line that only clients need.
pub(crate) fn among_the_queries(item: &Tokens) -> Tokens {
    line(is_the_module(), "tess.queries", quote!(Interface), item)
}

/// Adds a line that only replicas need.
pub(crate) fn in_the_schema(is_wanted: bool, item: &Tokens) -> Tokens {
    line(is_wanted, "tess.schema", quote!(Schema), item)
}

/// Adds a line that says how the source names a type.
pub(crate) fn in_the_declarations(item: &Tokens) -> Tokens {
    if is_for_a_module() { line(true, "tess.declared", quote!(Declared), item) } else { quote!() }
}

fn line(is_wanted: bool, section: &str, variant: Tokens, item: &Tokens) -> Tokens {
    let variant = quote!(::tess_cell::expansion::Section::#variant);
    let line = quote!(static __DESCRIPTION: [u8; #item.json_len(#variant)] = #item.json(#variant););
    with_attribute_if(is_wanted, quote!(link_section = #section), line)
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

pub(crate) fn type_of(rust: impl ToTokens) -> Tokens {
    quote!(<#rust as ::tess_cell::Describe>::TYPE)
}
