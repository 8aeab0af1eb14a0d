//! The attributes on handlers. Each adds an export, a line in the interface, and a typed way to reach it.

use proc_macro2::TokenStream as Tokens;
use quote::{format_ident, quote};
use syn::ext::IdentExt;
use syn::{Error, FnArg, Ident, ItemFn, Pat, ReturnType, Type, parse_quote};

use crate::conversion::Place;
use crate::declared::Declaration;
use crate::lines::{
    among_the_queries, export, in_the_declarations, in_the_interface, in_the_schema, is_a_library,
    is_for_a_module, is_the_module, item, type_of,
};
use crate::stored::crate_marker;

/// The name of the `#[upgrade]` handler that runs at every upgrade. Any other is a conversion.
const RECURRING: &str = "on_every_upgrade";

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Init,
    Upgrade,
    Call,
    /// To replicas it is a call.
    Query,
    Answer,
    Timer,
}

impl Kind {
    fn word(self) -> &'static str {
        match self {
            Self::Init => "init",
            Self::Upgrade => "upgrade",
            Self::Call | Self::Query => "call",
            Self::Answer => "answer",
            Self::Timer => "timer",
        }
    }
}

struct Handler<'a> {
    kind: Kind,
    function: &'a ItemFn,
    name: String,
    /// The arguments; for an answer handler, the context.
    parameters: Vec<Ident>,
    types: Vec<&'a Type>,
    answer: Option<&'a Type>,
    output: Type,
}

pub(crate) fn expand(kind: Kind, place: Place, function: ItemFn) -> syn::Result<Tokens> {
    let handler = Handler::parse(kind, &function)?;
    let schema = if handler.is_conversion() {
        // No stored item fixes the types of a handler's parameters, so its digest has them in full.
        let (inputs, body) = (function.sig.inputs.iter(), &function.block);
        // As strings, since the digest would drop the modules of types.
        let inputs = inputs.map(|input| String::from_iter(quote!(#input).to_string().split_whitespace()));
        let parameters = quote!((#(#inputs),*));
        place.line(&function, quote!(#parameters #body), crate_marker(), quote!(), quote!(&[]))
    } else if place.is_given() {
        return Err(Error::new_spanned(
            &function.sig,
            "this handler runs after every conversion, so it takes no `after` or `same_as`",
        ));
    } else if matches!(kind, Kind::Call | Kind::Query | Kind::Init) {
        in_the_schema(is_for_a_module(), &handler.callee())
    } else {
        let is_stored = matches!(kind, Kind::Timer | Kind::Answer);
        if is_stored && is_the_module() { handler.declaration() } else { quote!() }
    };
    let (export, description, stub) = (handler.export(), handler.description(), handler.stub());
    let query = (kind == Kind::Query)
        .then(|| among_the_queries(&item("query", &handler.name, quote!(), quote!(&[]))));
    Ok(quote!(#function #export #description #schema #query #stub))
}

impl<'a> Handler<'a> {
    fn parse(kind: Kind, function: &'a ItemFn) -> syn::Result<Self> {
        let signature = &function.sig;
        if let Some(keyword) = signature.asyncness {
            return Err(Error::new_spanned(
                keyword,
                "cells do not await: name an `#[answer]` handler instead",
            ));
        }
        let (mut parameters, mut types) = (Vec::new(), Vec::new());
        for (index, input) in signature.inputs.iter().enumerate() {
            let FnArg::Typed(input) = input else {
                return Err(Error::new_spanned(input, "a handler is a plain function, without `self`"));
            };
            parameters.push(match &*input.pat {
                Pat::Ident(pattern) => pattern.ident.clone(),
                _ => format_ident!("argument{index}"),
            });
            types.push(&*input.ty);
        }
        let mut answer = None;
        if kind == Kind::Answer {
            let missing = || Error::new_spanned(signature, "an answer handler takes an `Answer` last");
            answer = Some(types.pop().ok_or_else(missing)?);
            parameters.pop();
        }
        let output = match &signature.output {
            ReturnType::Default => parse_quote!(()),
            ReturnType::Type(_, output) => (**output).clone(),
        };
        Ok(Self {
            kind,
            function,
            name: signature.ident.unraw().to_string(),
            parameters,
            types,
            answer,
            output,
        })
    }

    fn is_conversion(&self) -> bool {
        self.kind == Kind::Upgrade && self.name != RECURRING
    }

    fn export(&self) -> Tokens {
        let name = match self.kind {
            Kind::Init | Kind::Upgrade if !self.is_conversion() => self.kind.word().to_owned(),
            _ => format!("{}:{}", self.kind.word(), self.name),
        };
        // Not the parameters' own names, one of which may be the function's.
        let values: Vec<_> = (0..self.types.len()).map(|index| format_ident!("__value{index}")).collect();
        let (function, types) = (&self.function.sig.ident, &self.types);
        let arguments = quote!((#(#values,)*): (#(#types,)*));
        let run = match self.answer {
            Some(_) => quote!(run_answer(|#arguments, __answer| #function(#(#values,)* __answer))),
            None if self.kind == Kind::Query => quote!(run_query(|#arguments| #function(#(#values),*))),
            None if self.is_conversion() => quote!(run_conversion(|#arguments| #function(#(#values),*))),
            None => quote!(run(|#arguments| #function(#(#values),*))),
        };
        export(&name, run)
    }

    /// Of its arguments, its reply and its refusal.
    fn described_types(&self) -> [Tokens; 3] {
        let names = self.parameters.iter().map(|name| name.unraw().to_string());
        let (types, output) = (self.types.iter().map(type_of), &self.output);
        [
            quote!(::tess_cell::Type::Struct(&[#((#names, #types)),*])),
            type_of(quote!(<#output as ::tess_cell::Ends>::Reply)),
            type_of(quote!(<#output as ::tess_cell::Ends>::Refusal)),
        ]
    }

    fn description(&self) -> Tokens {
        let [args, reply, refusal] = self.described_types();
        let awaited =
            self.answer.map(|it| quote!(("awaited", <#it as ::tess_cell::expansion::Awaited>::TYPE)));
        let types = quote!(&[("args", #args), ("reply", #reply), ("refusal", #refusal), #awaited]);
        in_the_interface(&item(self.kind.word(), &self.name, quote!(), types))
    }

    fn declaration(&self) -> Tokens {
        let [args, ..] = self.described_types();
        let signature = &self.function.sig;
        let declaration =
            Declaration::new(&signature.ident, &signature.generics).of_members(self.types.iter().copied());
        let (declared, witness) = (declaration.around("", args), declaration.witness());
        let line = in_the_declarations(&item(
            self.kind.word(),
            &self.name,
            quote!(),
            quote!(&[("declared", #declared)]),
        ));
        quote!(#line #witness)
    }

    /// The method as the cells that are built with this source will call it.
    fn callee(&self) -> Tokens {
        let [args, reply, _] = self.described_types();
        item("callee", &self.name, quote!(), quote!(&[("args", #args), ("reply", #reply)]))
    }

    /// A type with the function's name, which is allowed because types and functions have separate names.
    fn stub(&self) -> Tokens {
        let Self { name, parameters, types, answer, output, .. } = self;
        let (visibility, function) = (&self.function.vis, &self.function.sig.ident);
        let (inputs, tuple) = (quote!(#(#parameters: &#types),*), quote!(&(#(#parameters,)*)));
        let ends = quote!(<#output as ::tess_cell::Ends>);
        // The module does not export a library's handlers. A step that counted on one must fail before it commits anything.
        let missing = format!("the handler `{name}` is in a library, so this module does not have it");
        let check = is_a_library().then(|| quote!(::core::assert!(false, #missing);));
        let (callee, [args, reply, refusal]) = (self.callee(), self.described_types());
        let method = match self.kind {
            Kind::Upgrade => return quote!(),
            Kind::Init => quote! {
                fn create(__family: ::tess_cell::Family, __name: &str, #inputs) -> ::tess_cell::Call<'static, ::tess_cell::Created, ::tess_cell::Raw> {
                    __family.create(__name, #tuple).typed(const { #callee.id() }, &[])
                }
            },
            Kind::Call | Kind::Query => quote! {
                fn call(_to: ::tess_cell::CellId, #inputs) -> ::tess_cell::Call<'static, #ends::Reply, #ends::Refusal> {
                    ::tess_cell::Call::new(_to, #name, #tuple)
                        .typed(const { #callee.id() }, const { &[("args", #args), ("reply", #reply), ("refusal", #refusal)] })
                }
            },
            Kind::Answer => quote! {
                fn with(#inputs) -> ::tess_cell::Then<#answer, #output> {
                    #check
                    ::tess_cell::Then::new(#name, #tuple)
                }
            },
            Kind::Timer => quote! {
                fn at(_time_us: u64, #inputs) {
                    #check
                    ::tess_cell::cell::set_timer(_time_us, #name, #tuple)
                }
            },
        };
        // An `init` often has the name of the module or crate that does its work.
        let stub =
            if self.kind == Kind::Init { format_ident!("typed_{}", function) } else { function.clone() };
        quote! {
            #[doc = concat!("The typed way to reach the handler `", #name, "`.")]
            #[allow(non_camel_case_types, dead_code)]
            #visibility struct #stub {}

            #[allow(dead_code, clippy::ptr_arg, clippy::too_many_arguments)]
            impl #stub {
                #visibility #method
            }
        }
    }
}
