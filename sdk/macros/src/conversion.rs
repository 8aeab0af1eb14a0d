//! `#[convert]`, `replaces!`, and the place of an `#[upgrade]` handler among the module's conversions.

use proc_macro2::TokenStream as Tokens;
use quote::quote;
use syn::ext::IdentExt;
use syn::parse::{Parse, ParseStream};
use syn::{
    Error, Expr, ExprPath, FnArg, Ident, ItemFn, LitStr, Pat, Path, ReturnType, Signature, Stmt, Token,
};

use crate::digest::digest;
use crate::lines::{crate_release, export, in_the_schema, is_a_library, is_the_module, item, type_of};

/// What a conversion's attribute says of its place among the others.
#[derive(Default)]
pub(crate) struct Place {
    /// The conversion before this one. It is empty for the first.
    after: String,
    /// The digests of other sources that do the same: its own in earlier releases, or a library's that it calls.
    same_as: Vec<String>,
}

impl Parse for Place {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let mut place = Self::default();
        while let Some(word) = option(input, &["after", "same_as"])? {
            match word.as_str() {
                "after" if place.after.is_empty() => place.after = conversion_name(input)?,
                "after" => return Err(input.error("`after` is given twice")),
                _ => place.same_as.push(hex_literal(input, "a conversion's digest", 8)?),
            }
        }
        Ok(place)
    }
}

impl Place {
    pub(crate) fn is_given(&self) -> bool {
        !self.after.is_empty() || !self.same_as.is_empty()
    }

    /// The conversion's line in the schema. `fields` and `types` are those that only a `#[convert]` has.
    ///
    /// A library's handlers are not exported. Its line requires the conversion of each module in which `marker` is found.
    pub(crate) fn line(
        &self,
        function: &ItemFn,
        source: Tokens,
        marker: Tokens,
        fields: Tokens,
        types: Tokens,
    ) -> Tokens {
        let Self { after, same_as } = self;
        let name = function.sig.ident.unraw().to_string();
        let calls = if !same_as.is_empty() && function.block.stmts.is_empty() { "nothing" } else { "" };
        let callee = sole_callee(function).filter(|_| !same_as.is_empty() && is_the_module());
        let callee = callee.map(|callee| name_in_the_data(function, callee));
        let digests = [&[digest(quote!(#name #source))], &same_as[..]].concat().join(" ");
        let own = item(
            "conversion",
            &name,
            quote!(("after", #after), ("digests", #digests), ("calls", #calls), #fields),
            types,
        );
        let library = crate_release();
        let required = item(
            "requires",
            name,
            quote!(("after", #after), ("digests", #digests), ("library", #library), ("module", ::core::module_path!()), ("used_if", #marker), #fields),
            quote!(&[]),
        );
        let (own, required) =
            (in_the_schema(is_the_module(), &own), in_the_schema(is_a_library(), &required));
        quote!(#own #required #callee)
    }
}

/// The function to which the body hands its parameters, if it does nothing else.
fn sole_callee(function: &ItemFn) -> Option<&ExprPath> {
    let [Stmt::Expr(Expr::Call(call), None)] = &function.block.stmts[..] else { return None };
    let is_passed = |(parameter, argument): (&FnArg, &Expr)| match (parameter, argument) {
        (FnArg::Typed(parameter), Expr::Path(argument)) => {
            matches!(&*parameter.pat, Pat::Ident(it) if argument.path.is_ident(&it.ident))
        }
        _ => false,
    };
    let Expr::Path(callee) = &*call.func else { return None };
    let inputs = &function.sig.inputs;
    (inputs.len() == call.args.len() && inputs.iter().zip(&call.args).all(is_passed)).then_some(callee)
}

/// Leaves `::__TessCalls, CALLER, CALLEE)` in the module's data for `tess-build`. Those are the paths at which the two functions are
/// defined, whatever name the source uses. The compiler gives them only in code, and not in a constant.
fn name_in_the_data(function: &ItemFn, callee: &ExprPath) -> Tokens {
    let Signature { ident, inputs, output, .. } = &function.sig;
    let arguments = inputs.iter().filter_map(|input| match input {
        FnArg::Typed(parameter) => match &*parameter.pat {
            Pat::Ident(it) => Some(&it.ident),
            _ => None,
        },
        FnArg::Receiver(_) => None,
    });
    quote! {
        const _: () = {
            struct __TessCalls;
            #[used]
            static __NAMES: fn() -> &'static str = || {
                let __callee = #callee;
                // A generic callee gets its types from this.
                let _ = |#inputs| #output { __callee(#(#arguments),*) };
                ::core::any::type_name_of_val(&(__TessCalls, #ident, __callee))
            };
        };
    }
}

/// Parses one of the words and its `=`, unless the list has ended.
fn option(input: ParseStream, words: &[&str]) -> syn::Result<Option<String>> {
    input.parse::<Option<Token![,]>>()?;
    if input.is_empty() {
        return Ok(None);
    }
    let word: Ident = input.parse()?;
    if !words.iter().any(|it| word == it) {
        return Err(Error::new_spanned(word, format!("expected `{}`", words.join("` or `"))));
    }
    input.parse::<Token![=]>()?;
    Ok(Some(word.to_string()))
}

fn conversion_name(input: ParseStream) -> syn::Result<String> {
    Ok(input.parse::<Ident>()?.unraw().to_string())
}

fn hex_literal(input: ParseStream, what: &str, digits: usize) -> syn::Result<String> {
    let literal: LitStr = input.parse()?;
    let text = literal.value().to_ascii_lowercase();
    if text.len() != digits || !text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
        return Err(Error::new_spanned(literal, format!("{what} has {digits} hex digits")));
    }
    Ok(text)
}

/// What `#[convert(..)]` is given: the stored item, and the conversion before.
pub(crate) struct Options(Path, Place);

impl Parse for Options {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        Ok(Self(input.parse()?, input.parse()?))
    }
}

pub(crate) fn expand(Options(stored, place): Options, function: ItemFn) -> syn::Result<Tokens> {
    let signature = &function.sig;
    let (ident, name) = (&signature.ident, signature.ident.unraw().to_string());
    let (key, from, to) = match (&Vec::from_iter(&signature.inputs)[..], &signature.output) {
        ([FnArg::Typed(old)], ReturnType::Type(_, new)) => (quote!(), &old.ty, new),
        ([_, FnArg::Typed(old)], ReturnType::Type(_, new)) => {
            (quote!(#stored.read_key(__key),), &old.ty, new)
        }
        _ => {
            let why = "a conversion is `fn(old: Old) -> New`, or for a map `fn(key: Key, old: Old) -> New`";
            return Err(Error::new_spanned(signature, why));
        }
    };
    let entry = export(&format!("convert:{name}"), quote!(run_convert(|__key, __old| #ident(#key __old))));
    let (from, to, parameters) = (type_of(from), type_of(to), parameters(signature));
    let (fields, types) = (quote!((#stored.kind(), #stored.name())), quote!(&[("from", #from), ("to", #to)]));
    let body = &function.block;
    let line =
        place.line(&function, quote!(#stored #parameters #body), quote!(#stored.marker()), fields, types);
    Ok(quote!(#function #entry #line))
}

/// The parameters' patterns, for the digest. They are left out where only one meaning is possible: a lone name, or a name and then `old`.
fn parameters(signature: &Signature) -> Tokens {
    let patterns = Vec::from_iter(signature.inputs.iter().filter_map(|input| match input {
        FnArg::Typed(parameter) => Some(&*parameter.pat),
        FnArg::Receiver(_) => None,
    }));
    match patterns[..] {
        [Pat::Ident(_) | Pat::Wild(_)] => quote!(),
        [Pat::Ident(_) | Pat::Wild(_), Pat::Ident(value)] if value.ident == "old" => quote!(),
        _ => quote!((#(#patterns),*)),
    }
}

/// What `replaces!` is given: a module's hash, and which conversions its cells have had.
pub(crate) struct Replaces(String, (String, String));

impl Parse for Replaces {
    fn parse(input: ParseStream) -> syn::Result<Self> {
        let hash = hex_literal(input, "a module's hash", 64)?;
        let Some(word) = option(input, &["after", "before"])? else {
            return Ok(Self(hash, Default::default()));
        };
        let conversion = conversion_name(input)?;
        input.parse::<Option<Token![,]>>()?;
        Ok(Self(hash, (word, conversion)))
    }
}

impl Replaces {
    pub(crate) fn expand(self) -> Tokens {
        let Self(hash, (word, conversion)) = self;
        in_the_schema(is_the_module(), &item("replaces", hash, quote!((#word, #conversion)), quote!(&[])))
    }
}
