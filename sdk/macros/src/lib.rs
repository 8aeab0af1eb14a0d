//! The attributes of the cell SDK. Use them through `tess-cell`.

mod conversion;
mod data;
mod declared;
mod digest;
mod handler;
mod index;
mod key;
mod lines;
mod moved;
mod stored;

use conversion::{Place, Replaces};
use handler::Kind;
use moved::Moved;
use proc_macro::TokenStream;
use proc_macro2::TokenStream as Tokens;
use syn::parse::{Nothing, Parse};

/// A handler that clients and other cells can call by its name. Also makes `name::call(to, &args..)`.
#[proc_macro_attribute]
pub fn call(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |_: Nothing, function| handler::expand(Kind::Call, Place::default(), function))
}

/// A [`macro@call`] that only reads, so that a client can run it itself, over rows that it has verified.
///
/// It fails if it writes, calls, sets a timer, makes an id, asks for the owner, or walks the store except through a map.
#[proc_macro_attribute]
pub fn query(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |_: Nothing, function| handler::expand(Kind::Query, Place::default(), function))
}

/// A handler for the answer to a call. It takes the context saved with the call, then an `Answer`. Only the
/// platform can run it. Also makes `name::with(&context..)`.
#[proc_macro_attribute]
pub fn answer(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |_: Nothing, function| handler::expand(Kind::Answer, Place::default(), function))
}

/// A handler that runs at a block time which this cell chose. Also makes `name::at(time_us, &args..)`.
#[proc_macro_attribute]
pub fn timer(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |_: Nothing, function| handler::expand(Kind::Timer, Place::default(), function))
}

/// The handler that runs once, when the cell is created. Also makes `typed_name::create(family, member, &args..)`.
#[proc_macro_attribute]
pub fn init(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |_: Nothing, function| handler::expand(Kind::Init, Place::default(), function))
}

/// A conversion that changes no type, but may read and write any item. It runs once in each cell that is upgraded from a
/// release without it, and stays in the source for good. Every conversion but the first names the one before: `#[upgrade(after = name)]`.
/// One whose code has been reworded, or that calls a library's, also needs the `same_as = "digest"` that `tess` prints.
///
/// A handler named `on_every_upgrade` is no conversion. It runs at the end of each upgrade.
#[proc_macro_attribute]
pub fn upgrade(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |place, function| handler::expand(Kind::Upgrade, place, function))
}

/// A conversion of each row of one stored item, and the only way to change its type: `#[convert(ITEM)] fn name(old: Old) -> New`.
/// For a map it may take the key first. It may not use the store, send or set timers. It is ordered as [`macro@upgrade`] is.
#[proc_macro_attribute]
pub fn convert(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, conversion::expand)
}

/// Declares that the cells of the module with this hash store what this source says they do. A module that has conversions must
/// add how far those cells have got: `replaces!("..", before = name)` or `replaces!("..", after = name)`.
#[proc_macro]
pub fn replaces(input: TokenStream) -> TokenStream {
    syn::parse(input).map_or_else(syn::Error::into_compile_error, Replaces::expand).into()
}

/// Declares that a stored `#[data]` type or alias has another path now, and means the same: `moved!(crate::Bill => crate::v1::Bill)`.
/// Each path begins with `crate` or a library's name, and leads to the declaration itself, not to a `use` of it.
#[proc_macro]
pub fn moved(input: TokenStream) -> TokenStream {
    syn::parse(input).map_or_else(syn::Error::into_compile_error, Moved::expand).into()
}

/// Lets a struct or enum be an argument, a reply or a stored value: derives Borsh and a description.
///
/// With `#[data(key)]` it can be a map's key too. It then sorts by its fields in order, and an enum first by its variants' positions.
///
/// On an alias, as in `#[data] type Price = Pence;`, or on an `impl Describe`, it lets upgrades check that stored data keeps that type.
#[proc_macro_attribute]
pub fn data(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |option: Option<syn::Ident>, item: Tokens| {
        let key = option.map(|option| key::expand(&option, item.clone())).transpose()?;
        Ok(data::expand_item(item)?.into_iter().chain(key.into_iter().flatten()).collect())
    })
}

/// Declares a constant `Value` or `Map`, so that replicas can guard its type and tools can read it by name. Each one needs it.
///
/// A map takes any number of indexes, as in `#[stored(index(BY_CITY, city: String, day: u32))]`. That declares the `Index` `BY_CITY` and the
/// type of its entries, `ByCity { city, day, key }`. `self: u64` stands for the whole value, in a field named `value`. To remove one, write
/// `dropped` for `index`.
#[proc_macro_attribute]
pub fn stored(options: TokenStream, item: TokenStream) -> TokenStream {
    expand(options, item, |indexes: index::Indexes, constant| stored::expand(constant, &indexes))
}

fn expand<O: Parse, T: Parse>(
    options: TokenStream,
    item: TokenStream,
    expand: impl FnOnce(O, T) -> syn::Result<Tokens>,
) -> TokenStream {
    let expanded = syn::parse(options).and_then(|options| expand(options, syn::parse(item)?));
    expanded.unwrap_or_else(syn::Error::into_compile_error).into()
}
