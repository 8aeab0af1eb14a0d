//! The modules, imports and definitions of some crates, and what a path means in them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use syn::ext::IdentExt;
use syn::{Attribute, Expr, ExprLit, ImplItem, Item, ItemMod, Lit, TraitItem, UseTree};

use super::words;

#[derive(Default)]
pub(crate) struct Definitions {
    pub(super) all: Vec<Definition>,
    pub(super) modules: Vec<Module>,
    /// Each crate's root module.
    pub(super) crates: BTreeMap<String, usize>,
}

#[derive(Default)]
pub(super) struct Module {
    pub(super) root: usize,
    parent: usize,
    items: BTreeMap<String, Vec<Target>>,
    /// The name that each `use` binds, or `*`, and its path.
    imports: Vec<(String, Vec<String>)>,
}

pub(super) struct Definition {
    pub(super) module: usize,
    /// A macro's call may define any name that occurs in it.
    pub(super) names: Vec<String>,
    pub(super) words: Vec<String>,
    /// The named parts that must not change. A type's layout is none, since replicas compare that.
    pub(super) meanings: Vec<(String, Vec<String>)>,
    pub(super) reach: Reach,
    pub(super) may_be_conversion: bool,
}

#[derive(Clone)]
pub(super) enum Reach {
    Path,
    /// A macro, which is in scope throughout its crate.
    Name,
    Member {
        of_type: Vec<String>,
        of_trait: Vec<String>,
    },
}

#[derive(Clone, Copy)]
pub(super) enum Target {
    Definition(usize),
    Module(usize),
}

impl Definitions {
    /// Reads crates that have just been compiled, given each one's name and root file.
    pub(crate) fn read(crates: &[(String, PathBuf)]) -> Result<Self> {
        let mut this = Self::default();
        for (name, file) in crates {
            let root = this.modules.len();
            this.modules.push(Module { root, parent: root, ..Module::default() });
            this.crates.insert(name.clone(), root);
            this.add_file(root, file, &file.with_file_name(""))?;
        }
        Ok(this)
    }

    /// `folder` holds the files of the module's children.
    fn add_file(&mut self, module: usize, file: &Path, folder: &Path) -> Result<()> {
        let parse = || anyhow::Ok(syn::parse_file(&fs::read_to_string(file)?)?);
        let items = parse().with_context(|| format!("cannot read {}", file.display()))?.items;
        self.add_items(module, &items, &file.with_file_name(""), folder)
    }

    /// A `#[path]` among these items is relative to `base`.
    fn add_items(&mut self, module: usize, items: &[Item], base: &Path, folder: &Path) -> Result<()> {
        for item in items {
            match item {
                Item::Mod(child) => self.add_module(module, child, base, folder)?,
                Item::Use(it) => add_imports(&it.tree, Vec::new(), &mut self.modules[module].imports),
                item => definitions(module, item).into_iter().for_each(|it| self.add(it)),
            }
        }
        Ok(())
    }

    fn add_module(&mut self, parent: usize, item: &ItemMod, base: &Path, folder: &Path) -> Result<()> {
        let (module, root) = (self.modules.len(), self.modules[parent].root);
        self.modules.push(Module { root, parent, ..Module::default() });
        self.modules[parent].items.entry(item.ident.to_string()).or_default().push(Target::Module(module));
        let own = folder.join(item.ident.unraw().to_string());
        let named =
            attribute(&item.attrs, "path").and_then(|it| match &it.meta.require_name_value().ok()?.value {
                Expr::Lit(ExprLit { lit: Lit::Str(path), .. }) => Some(base.join(path.value())),
                _ => None,
            });
        if let Some((_, items)) = &item.content {
            let own = named.unwrap_or(own);
            return self.add_items(module, items, &own, &own);
        }
        let (files, own) = match named {
            Some(file) => (vec![file.clone()], file.with_file_name("")),
            None => (vec![own.with_extension("rs"), own.join("mod.rs")], own),
        };
        // A module that `cfg` leaves out need not have a file.
        files.iter().find(|file| file.is_file()).map_or(Ok(()), |file| self.add_file(module, file, &own))
    }

    fn add(&mut self, definition: Definition) {
        let scope = match definition.reach {
            Reach::Path => Some(definition.module),
            Reach::Name => Some(self.modules[definition.module].root),
            Reach::Member { .. } => None,
        };
        for (scope, name) in scope.into_iter().cycle().zip(&definition.names) {
            self.modules[scope]
                .items
                .entry(name.clone())
                .or_default()
                .push(Target::Definition(self.all.len()));
        }
        self.all.push(definition);
    }

    /// All that the path may mean in that module. A path to a variant or a method means its type.
    pub(super) fn resolve(&self, module: usize, path: &[String]) -> Vec<Target> {
        self.follow(module, path, &mut BTreeSet::new())
    }

    /// `open` has the imports that are being followed, since they can form circles.
    fn follow(&self, module: usize, path: &[String], open: &mut BTreeSet<(usize, usize)>) -> Vec<Target> {
        let Some((first, rest)) = path.split_first() else { return Vec::new() };
        let mut targets = self.look_up(module, first, open);
        targets.extend(self.crates.get(first).copied().map(Target::Module));
        let is_macro =
            |it: &&Target| matches!(it, Target::Definition(id) if matches!(self.all[*id].reach, Reach::Name));
        targets.extend(
            self.modules[self.modules[module].root].items.get(first).into_iter().flatten().filter(is_macro),
        );
        for name in rest {
            let step = |target| match target {
                Target::Module(inner) => self.look_up(inner, name, open),
                definition => vec![definition],
            };
            targets = targets.into_iter().flat_map(step).collect();
        }
        targets
    }

    fn look_up(&self, module: usize, name: &str, open: &mut BTreeSet<(usize, usize)>) -> Vec<Target> {
        let Module { root, parent, items, imports } = &self.modules[module];
        let mut found = match name {
            "self" => vec![Target::Module(module)],
            "super" => vec![Target::Module(*parent)],
            "crate" => vec![Target::Module(*root)],
            _ => items.get(name).cloned().unwrap_or_default(),
        };
        let is_shadowed = !found.is_empty() || imports.iter().any(|(bound, _)| bound == name);
        let applies = |index: &usize| imports[*index].0 == if is_shadowed { name } else { "*" };
        let followed =
            Vec::from_iter((0..imports.len()).filter(applies).filter(|it| open.insert((module, *it))));
        for index in &followed {
            for target in self.follow(module, &imports[*index].1, open) {
                match target {
                    _ if is_shadowed => found.push(target),
                    Target::Module(inner) => found.extend(self.look_up(inner, name, open)),
                    Target::Definition(id) => {
                        found.extend(
                            self.all[id].words.iter().any(|variant| variant == name).then_some(target),
                        );
                    }
                }
            }
        }
        followed.into_iter().for_each(|index| _ = open.remove(&(module, index)));
        found
    }
}

fn add_imports(tree: &UseTree, mut path: Vec<String>, imports: &mut Vec<(String, Vec<String>)>) {
    match tree {
        UseTree::Path(it) => {
            path.push(it.ident.to_string());
            add_imports(&it.tree, path, imports);
        }
        UseTree::Name(it) => {
            path.extend((it.ident != "self").then(|| it.ident.to_string()));
            imports.extend(path.last().cloned().map(|name| (name, path)));
        }
        UseTree::Rename(it) => {
            path.push(it.ident.to_string());
            imports.push((it.rename.to_string(), path));
        }
        UseTree::Glob(_) => imports.push(("*".into(), path)),
        UseTree::Group(it) => it.items.iter().for_each(|tree| add_imports(tree, path.clone(), imports)),
    }
}

/// What an item defines, without its attributes and visibility.
fn definitions(module: usize, item: &Item) -> Vec<Definition> {
    let new = |name: &syn::Ident, words: Vec<String>| Definition {
        module,
        names: vec![name.to_string()],
        meanings: vec![(name.to_string(), words.clone())],
        words,
        reach: Reach::Path,
        may_be_conversion: false,
    };
    let function = |it: &syn::Signature, body| new(&it.ident, [words::of(it), words::of(body)].concat());
    let constant =
        |name, kind: &syn::Type, value: &Expr| new(name, words::of(&quote::quote!(#kind = #value)));
    vec![match item {
        Item::Fn(it) => Definition {
            may_be_conversion: attribute(&it.attrs, "convert").or(attribute(&it.attrs, "upgrade")).is_some(),
            ..function(&it.sig, &*it.block)
        },
        // An item stays the same one when its type or generation changes.
        Item::Const(it) if attribute(&it.attrs, "stored").is_some() => {
            let name = |word: &String| Some(word.strip_prefix('"')?.split(['@', '"']).next()?.to_owned());
            let meaning = (it.ident.to_string(), words::of(&it.expr).iter().filter_map(name).collect());
            Definition { meanings: vec![meaning], ..constant(&it.ident, &it.ty, &it.expr) }
        }
        Item::Const(it) => constant(&it.ident, &it.ty, &it.expr),
        Item::Static(it) => constant(&it.ident, &it.ty, &it.expr),
        Item::Type(it) => new(&it.ident, words::of(&it.ty)),
        Item::Struct(it) => Definition {
            meanings: derived(&it.ident, &it.attrs).collect(),
            ..new(&it.ident, words::of(&it.fields))
        },
        Item::Enum(it) => {
            let meaning = |(index, variant): (usize, &syn::Variant)| {
                let mut words =
                    variant.discriminant.as_ref().map_or(words::of(&index), |it| words::of(&it.1));
                words.extend(words::of(&attribute(&variant.attrs, "default")));
                (format!("{}::{}", it.ident, variant.ident), words)
            };
            let meanings =
                it.variants.iter().enumerate().map(meaning).chain(derived(&it.ident, &it.attrs)).collect();
            Definition { meanings, ..new(&it.ident, words::of(&it.variants)) }
        }
        Item::Macro(it) => match (&it.ident, it.mac.path.segments.last()) {
            (Some(name), _) => Definition { reach: Reach::Name, ..new(name, words::of(&it.mac.tokens)) },
            (None, Some(called)) => Definition {
                names: words::of(&it.mac.tokens).into_iter().filter(|word| words::is_name(word)).collect(),
                may_be_conversion: called.ident != "replaces",
                ..new(&called.ident, words::of(&it.mac))
            },
            (None, None) => return Vec::new(),
        },
        Item::Impl(it) => {
            let of_trait = words::of(&it.trait_.as_ref().map(|(_, path, _)| path));
            let reach = Reach::Member { of_type: words::of(&it.self_ty), of_trait };
            let members = it.items.iter().filter_map(|member| match member {
                ImplItem::Fn(it) => Some(function(&it.sig, &it.block)),
                ImplItem::Const(it) => Some(constant(&it.ident, &it.ty, &it.expr)),
                ImplItem::Type(it) => Some(new(&it.ident, words::of(&it.ty))),
                _ => None,
            });
            let mut members = Vec::from_iter(members);
            // A new member would replace the trait's default.
            let names = BTreeSet::from_iter(members.iter().flat_map(|it| it.names.clone()));
            let implemented = it.trait_.as_ref().and_then(|(_, path, _)| path.segments.last());
            members.extend(
                implemented
                    .map(|it| Definition { words: Vec::new(), ..new(&it.ident, Vec::from_iter(names)) }),
            );
            return members.into_iter().map(|it| Definition { reach: reach.clone(), ..it }).collect();
        }
        Item::Trait(it) => {
            let reach = Reach::Member { of_type: Vec::new(), of_trait: Vec::new() };
            let defaults = it.items.iter().filter_map(|member| match member {
                TraitItem::Fn(it) => Some(function(&it.sig, it.default.as_ref()?)),
                TraitItem::Const(it) => Some(constant(&it.ident, &it.ty, &it.default.as_ref()?.1)),
                _ => None,
            });
            let itself = Definition { meanings: Vec::new(), ..new(&it.ident, words::of(&it.supertraits)) };
            let with_trait = |mut default: Definition| {
                default.words.push(it.ident.to_string());
                Definition { reach: reach.clone(), ..default }
            };
            return defaults.map(with_trait).chain([itself]).collect();
        }
        _ => return Vec::new(),
    }]
}

/// The derived traits of a type that could give other results if they were written by hand.
fn derived(name: &syn::Ident, attributes: &[Attribute]) -> impl Iterator<Item = (String, Vec<String>)> {
    let traits = attributes.iter().filter(|it| it.path().is_ident("derive")).flat_map(words::of);
    traits
        .filter(|it| ["Default", "PartialEq", "PartialOrd", "Ord"].contains(&&**it))
        .map(move |it| (format!("{name}::{it}"), Vec::new()))
}

fn attribute<'a>(attributes: &'a [Attribute], name: &str) -> Option<&'a Attribute> {
    attributes.iter().find(|it| it.path().segments.last().is_some_and(|last| last.ident == name))
}
