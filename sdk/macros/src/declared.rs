//! The names by which a declaration refers to its types. The compiler erases aliases, so only an attribute can record them.

use proc_macro2::TokenStream as Tokens;
use quote::{ToTokens, format_ident, quote};
use syn::ext::IdentExt;
use syn::{
    Error, GenericArgument, Generics, Ident, ImplItem, ItemImpl, ItemType, Path, PathArguments, Type,
    TypePath, parse_quote,
};

use crate::lines::{in_the_declarations, is_for_a_module, is_the_module, item};

/// The types of the language and the SDK, by the number of their arguments. Their names say no more than their descriptions do.
const BUILT_IN: [&str; 3] = [
    "bool u8 u16 u32 u64 u128 i8 i16 i32 i64 i128 f32 f64 String Raw PublicKey",
    "Option Vec BTreeSet Sealed Box",
    "BTreeMap",
];
const ITEMS: [&str; 3] = ["", "Value Outbox", "Map"];

/// Collects the words of one declaration's label.
pub(crate) struct Declaration<'a> {
    generics: &'a Generics,
    words: Vec<Tokens>,
    /// The name of a constant beside the declaration. If its module lacks that, the declaration is in a function, whose own names
    /// cannot be looked up.
    witness: Ident,
    /// Whether a name's constant is looked for.
    is_resolving: bool,
}

impl<'a> Declaration<'a> {
    /// `owner` must be unique in its module.
    pub(crate) fn new(owner: &Ident, generics: &'a Generics) -> Self {
        let witness = format_ident!("__declares_{}_{}", owner, line_of(owner));
        Self { generics, words: Vec::new(), witness, is_resolving: true }
    }

    pub(crate) fn of_members<'b>(mut self, members: impl IntoIterator<Item = &'b Type>) -> Self {
        for (index, member) in members.into_iter().enumerate() {
            self.add(member, &index.to_string());
        }
        // Nothing shows where a parameter's default is used, so an alias in it cannot be checked.
        self.is_resolving = false;
        for (index, parameter) in self.generics.type_params().enumerate() {
            parameter.default.iter().for_each(|default| self.add(default, &format!("0{index}")));
        }
        self
    }

    /// Adds the type of a whole item. An alias's arguments need not be the key and the value, so it has a member of its own.
    pub(crate) fn of_item(mut self, rust: &Type) -> Self {
        self.is_resolving = false;
        match plain_path(rust).filter(|_| !item_arguments(rust).is_empty()) {
            Some(path) => self.words.push(word("1", "~", &written(path))),
            None => self.add(rust, "1"),
        }
        self
    }

    /// Labels a shape. An item or a handler has no name.
    pub(crate) fn around(&self, name: &str, shape: Tokens) -> Tokens {
        if !is_for_a_module() {
            return shape;
        }
        let declaration = self.expression(name);
        quote!(::tess_cell::Type::Declared(#declaration, &#shape))
    }

    /// What must stand beside the declaration.
    pub(crate) fn witness(&self) -> Tokens {
        let witness = &self.witness;
        let constant = quote!(#[allow(dead_code, non_upper_case_globals)] const #witness: bool = true;);
        if is_for_a_module() { constant } else { quote!() }
    }

    fn expression(&self, name: &str) -> Tokens {
        let (module, words) = (if name.is_empty() { quote!("") } else { module() }, &self.words);
        quote!(const { &::tess_cell::expansion::Declaration { module: #module, name: #name, words: &[#(#words),*] } })
    }

    fn add(&mut self, rust: &Type, position: &str) {
        let members = match rust {
            Type::Group(it) => return self.add(&it.elem, position),
            Type::Paren(it) => return self.add(&it.elem, position),
            Type::Array(it) => vec![&*it.elem],
            Type::Tuple(it) => it.elems.iter().collect(),
            Type::Macro(it) => return self.words.push(word(position, "?", &written(&it.mac.path))),
            Type::Path(it) => {
                let (name, arguments) = (self.name(it, position), arguments_of(&it.path));
                self.words.extend(name);
                if let ([boxed], true) =
                    (&arguments[..], written(&it.path).rsplit("::").next() == Some("Box"))
                {
                    return self.add(boxed, position);
                }
                it.qself.iter().map(|it| &*it.ty).chain(arguments).collect()
            }
            _ => return,
        };
        for (index, member) in members.into_iter().enumerate() {
            self.add(member, &format!("{position}.{index}"));
        }
    }

    fn name(&self, TypePath { qself, path }: &TypePath, position: &str) -> Option<Tokens> {
        let (first, last, text) = (&path.segments.first()?.ident, path.segments.last()?, written(path));
        let parameter = self.generics.type_params().position(|it| it.ident == *first);
        if self.generics.const_params().any(|it| path.is_ident(&it.ident)) {
            return None;
        }
        Some(match parameter {
            Some(index) if path.segments.len() == 1 => word(position, "<", &index.to_string()),
            // An associated type is an alias that cannot be marked.
            _ if parameter.is_some() || qself.is_some() || first == "Self" => word(position, "?", &text),
            _ if self.is_resolving && last.arguments.is_none() && !is_a_primitive(path) => {
                self.resolved(path, word(position, if is_among(path, BUILT_IN) { "~" } else { "=" }, &text))
            }
            _ => word(position, if is_among(path, BUILT_IN) { "~" } else { "=" }, &text),
        })
    }

    /// The word, given whatever value its path names. A glob hides the constants of the outer block only where it finds something.
    fn resolved(&self, path: &Path, word: Tokens) -> Tokens {
        let (witness, mut modules) =
            (&self.witness, Vec::from_iter(path.segments.iter().map(|it| &it.ident)));
        let (name, colon) = (modules.pop(), &path.leading_colon);
        let (outer, home, is_in_scope) = match modules.last() {
            None => (quote!(const #witness: bool = false;), quote!(self), quote!(#witness)),
            Some(last) if is_a_keyword(last) => (quote!(), quote!(#(#modules)::*), quote!(true)),
            // A glob's path would be ambiguous if it found a namesake of its own first segment.
            Some(_) => (quote!(use #colon #(#modules)::* as __home;), quote!(__home), quote!(true)),
        };
        quote!({
            #[allow(unused, deprecated, non_upper_case_globals)]
            const WORD: ::tess_cell::expansion::Word = {
                #outer
                {
                    const #name: () = ();
                    {
                        use #home::*;
                        #word.resolved(#name, #is_in_scope)
                    }
                }
            };
            WORD
        })
    }
}

/// `#[data]` on an alias.
pub(crate) fn alias(alias: ItemType) -> syn::Result<Tokens> {
    let ItemType { vis, ident, generics, ty, .. } = &alias;
    if !generics.params.is_empty() {
        let why = "an upgrade cannot check an alias that has parameters: in stored data write its type out, or use a `#[data]` struct";
        return Err(Error::new_spanned(generics, why));
    } else if !is_for_a_module() {
        return Ok(alias.into_token_stream());
    }
    let (name, mut declaration) = (ident.unraw().to_string(), Declaration::new(ident, generics));
    declaration.add(ty, "");
    let (line, witness, declaration) =
        (type_line(&name), declaration.witness(), declaration.expression(&name));
    Ok(quote! {
        #alias
        #line
        #witness

        #[doc(hidden)]
        #[allow(dead_code, non_upper_case_globals)]
        #vis const #ident: ::tess_cell::expansion::Alias = ::tess_cell::expansion::Alias(#declaration);
    })
}

/// `#[data]` on an `impl Describe`.
pub(crate) fn by_hand(mut description: ItemImpl) -> syn::Result<Tokens> {
    let name = plain_path(&description.self_ty).and_then(|it| Some(it.segments.last()?.ident.clone()));
    let (Some(name), [ImplItem::Const(constant)]) = (name, &mut description.items[..]) else {
        return Err(Error::new_spanned(
            description,
            "this must be the `impl Describe` of a struct or an enum",
        ));
    };
    let (label, mut declaration) = (name.unraw().to_string(), Declaration::new(&name, &description.generics));
    declaration.words.push(word("", "", "by-hand"));
    let shape = &constant.expr;
    let (labelled, line) = (declaration.around(&label, quote!(const { #shape })), type_line(&label));
    constant.expr = parse_quote!(#labelled);
    Ok(quote!(#description #line))
}

/// Says that the module has a type of this name here.
pub(crate) fn type_line(name: &str) -> Tokens {
    let module = module();
    in_the_declarations(&item("type", name, quote!(("module", #module)), quote!(&[])))
}

/// `K` and `V`, for `Map<K, V>`. An alias of an item has none.
pub(crate) fn item_arguments(rust: &Type) -> Vec<&Type> {
    plain_path(rust).filter(|path| is_among(path, ITEMS)).map(arguments_of).unwrap_or_default()
}

/// An expression for the present module's path. The cell's own crate has no name in it, since it may be renamed.
fn module() -> Tokens {
    match is_the_module() {
        true => quote!(module_path!().split_at(env!("CARGO_CRATE_NAME").len()).1),
        false => quote!(module_path!()),
    }
}

fn line_of(ident: &Ident) -> usize {
    if is_for_a_module() { ident.span().unwrap().line() } else { 0 }
}

fn word(position: &str, mark: &str, text: &str) -> Tokens {
    quote!(::tess_cell::expansion::Word::new(#position, #mark, #text))
}

fn plain_path(rust: &Type) -> Option<&Path> {
    match rust {
        Type::Group(it) => plain_path(&it.elem),
        Type::Path(TypePath { qself: None, path }) => Some(path),
        _ => None,
    }
}

fn written(path: &Path) -> String {
    let segments = path.segments.iter().map(|it| &it.ident).filter(|it| !is_a_keyword(it));
    Vec::from_iter(segments.map(|it| it.unraw().to_string())).join("::")
}

fn is_a_keyword(segment: &Ident) -> bool {
    ["crate", "$crate", "self", "super"].iter().any(|word| segment == word)
}

fn is_a_primitive(path: &Path) -> bool {
    is_among(path, BUILT_IN)
        && path.segments.iter().all(|it| it.ident.to_string().starts_with(char::is_lowercase))
}

fn is_among(path: &Path, by_arguments: [&str; 3]) -> bool {
    let names = by_arguments.get(arguments_of(path).len()).into_iter().flat_map(|it| it.split(' '));
    path.segments.last().is_some_and(|last| names.into_iter().any(|name| last.ident == name))
}

fn arguments_of(path: &Path) -> Vec<&Type> {
    let Some(PathArguments::AngleBracketed(list)) = path.segments.last().map(|it| &it.arguments) else {
        return Vec::new();
    };
    let types = list.args.iter().filter_map(|argument| match argument {
        GenericArgument::Type(member) => Some(member),
        _ => None,
    });
    types.collect()
}
