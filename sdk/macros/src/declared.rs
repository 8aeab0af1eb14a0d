//! The names by which a declaration refers to its types. The compiler erases aliases, so only an attribute can record them.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::ext::IdentExt;
use syn::{GenericArgument, Generics, PathArguments, Type};

use crate::lines::is_the_module;

/// The names that the language and the SDK give. They say no more than a type's description does.
const BUILT_IN: &str = "bool u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 String Option Vec BTreeSet BTreeMap \
                        Raw Sealed PublicKey Value Map Outbox";

/// An expression for the present module's path. The cell's own crate has no name in it, since it may be renamed.
pub(crate) fn module() -> Tokens {
    match is_the_module() {
        true => quote!(module_path!().split_at(env!("CARGO_CRATE_NAME").len()).1),
        false => quote!(module_path!()),
    }
}

/// Adds to a shape the name of the `#[data]` type that has it, if any, and the names in its members' types.
pub(crate) fn declared<'a>(
    name: &str,
    generics: &Generics,
    members: impl IntoIterator<Item = &'a Type>,
    shape: Tokens,
) -> Tokens {
    let mut words = vec![name.to_owned()];
    for (index, member) in members.into_iter().enumerate() {
        add_names(member, &index.to_string(), generics, &mut words);
    }
    let (module, words) = (if name.is_empty() { quote!("") } else { module() }, words.join(" "));
    quote!(::tess_cell::Type::Declared(#module, #words, &#shape))
}

/// Adds a word `position=path` for each name.
fn add_names(rust: &Type, position: &str, generics: &Generics, words: &mut Vec<String>) {
    let mut members = Vec::new();
    match rust {
        Type::Group(it) => return add_names(&it.elem, position, generics, words),
        Type::Paren(it) => return add_names(&it.elem, position, generics, words),
        Type::Array(it) => members.push(&*it.elem),
        Type::Tuple(it) => members.extend(&it.elems),
        Type::Path(it) => {
            let Some(last) = it.path.segments.last() else { return };
            members.extend(it.qself.as_ref().map(|it| &*it.ty));
            members.extend(arguments_of(rust));
            if let ([boxed], true) = (&members[..], last.ident == "Box") {
                return add_names(boxed, position, generics, words);
            }
            let is_a_parameter = generics.type_params().any(|parameter| it.path.is_ident(&parameter.ident));
            if !is_a_parameter && !is_built_in(rust) {
                let path = it.path.segments.iter().map(|segment| segment.ident.unraw().to_string());
                let path = path.filter(|segment| !["crate", "self", "super"].contains(&segment.as_str()));
                words.push(format!("{position}={}", Vec::from_iter(path).join("::")));
            }
        }
        _ => {}
    }
    for (index, member) in members.into_iter().enumerate() {
        add_names(member, &format!("{position}.{index}"), generics, words);
    }
}

pub(crate) fn is_built_in(rust: &Type) -> bool {
    let Type::Path(rust) = rust else { return false };
    rust.path.segments.last().is_some_and(|last| BUILT_IN.split(' ').any(|name| last.ident == name))
}

/// `K` and `V`, for `Map<K, V>`.
pub(crate) fn arguments_of(rust: &Type) -> Vec<&Type> {
    let Type::Path(rust) = rust else { return Vec::new() };
    let Some(PathArguments::AngleBracketed(list)) = rust.path.segments.last().map(|it| &it.arguments) else {
        return Vec::new();
    };
    let types = list.args.iter().filter_map(|argument| match argument {
        GenericArgument::Type(member) => Some(member),
        _ => None,
    });
    types.collect()
}
