//! What a request asks for, by its path or by its body.
//!
//! Proxies and HTTP clients rewrite paths: they decode `%2F`, merge slashes and resolve dots. The bridge cannot see that they have,
//! so it takes in a path nothing that could be a user's text. A program that puts such text there then fails for every user, and
//! does not work until one of them is called `/bob`.
//!
//! A program may still pass on unchecked text where a number belongs. So no path reads a sealed field, and all else is public.

use hyper::{Method, StatusCode, Uri};
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use serde_json::{Value, json};
use tess_interface::{Interface, Item, Type};
use tess_session::values::{Bounds, Given, Selection};

use super::answer::Answer;

const ROUTES: &str = "the bridge has POST /call, /read, /query, /methods, /sealing/key and /sealing/destroy, and the short forms \
                      POST /call/CELL/METHOD, GET /read/CELL[/ITEM[/KEY]] and GET /methods/CELL";
const NO_PERSON: &str = r#"nothing was done, because a proxy can change a name in a path. POST {"person": NAME} to /sealing/key or /sealing/destroy"#;
const NO_MEMBER: &str = r#"nothing was done, because a proxy can change a name with a `/` in a path. POST it as {"cell": NAME, ..} to /call, /read or /methods"#;
const NO_SEALED: &str = r#"this has sealed fields, and a proxy can turn another path into this one. POST {"cell": CELL, "item": ITEM, "key": KEY} to /read"#;

pub(super) enum Route {
    Call(Call),
    Read(Read),
    Query(Call),
    Methods(Methods),
    SealingKey(Person),
    Destroy(Person),
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Call {
    pub(super) cell: String,
    pub(super) method: String,
    #[serde(default = "no_arguments")]
    pub(super) args: Value,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Read {
    pub(super) cell: String,
    #[serde(default, deserialize_with = "given")]
    item: Option<String>,
    #[serde(default, deserialize_with = "given")]
    key: Option<Value>,
    #[serde(default, deserialize_with = "given")]
    prefix: Option<Value>,
    #[serde(default, deserialize_with = "given")]
    from: Option<Value>,
    #[serde(default, deserialize_with = "given")]
    to: Option<Value>,
    #[serde(default, deserialize_with = "given")]
    limit: Option<u32>,
    #[serde(default)]
    reverse: bool,
    /// `key` is then a word, as `tess read` takes it.
    #[serde(skip)]
    is_from_path: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Methods {
    pub(super) cell: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Person {
    pub(super) person: String,
}

impl Route {
    /// `body` is awaited only for a route that has one.
    pub(super) async fn of(
        method: &Method,
        uri: &Uri,
        body: impl Future<Output = Result<Value, Answer>>,
    ) -> Result<Self, Answer> {
        if uri.query().is_some() {
            return Err(Answer::bad_request("the bridge takes no query. Arguments and keys go in the body"));
        }
        let parts = uri.path().split('/').skip(1).map(|part| percent_decode_str(part).decode_utf8());
        let parts =
            parts.collect::<Result<Vec<_>, _>>().map_err(|_| Answer::bad_request("the path is not UTF-8"))?;
        let text = |part: &&str| part.to_string();
        Ok(match (method, &Vec::from_iter(parts.iter().map(|part| &**part))[..]) {
            (&Method::POST, ["call"]) => Self::Call(fields(body.await?)?),
            (&Method::POST, ["read"]) => Self::Read(fields(body.await?)?),
            (&Method::POST, ["query"]) => Self::Query(fields(body.await?)?),
            (&Method::POST, ["methods"]) => Self::Methods(fields(body.await?)?),
            (&Method::POST, ["sealing", "key"]) => Self::SealingKey(fields(body.await?)?),
            (&Method::POST, ["sealing", "destroy"]) => Self::Destroy(fields(body.await?)?),
            // A caller could take a 404 to mean that the person has no key left.
            (&Method::DELETE, _) | (_, ["sealing", ..]) => return Err(Answer::bad_request(NO_PERSON)),
            (_, ["call" | "read" | "methods", cell, ..]) if cell.contains('/') => {
                return Err(Answer::bad_request(NO_MEMBER));
            }
            (&Method::POST, ["call", cell, method]) => {
                Self::Call(Call { cell: text(cell), method: text(method), args: body.await? })
            }
            (&Method::GET, ["read", cell, rest @ ..]) if rest.len() <= 2 => Self::Read(Read {
                cell: text(cell),
                item: rest.first().map(text),
                key: rest.get(1).map(|word| json!(word)),
                is_from_path: true,
                ..Read::default()
            }),
            (&Method::GET, ["methods", cell]) => Self::Methods(Methods { cell: text(cell) }),
            _ => return Err(Answer::error(StatusCode::NOT_FOUND, ROUTES)),
        })
    }
}

impl Read {
    pub(super) fn selection<'a>(&self, interface: &'a Interface) -> anyhow::Result<Selection<'a>> {
        let item = self.item.as_deref();
        anyhow::ensure!(item.is_some() || self.key.is_none(), "a `key` needs an `item`");
        let is_value = self.key.is_none() && item.is_some_and(|it| interface.value(it).is_some());
        let map = item.and_then(|it| interface.map(it)).filter(|_| !is_value);
        // The whole map is refused too, since that is what a path comes to if its key is `.` or `../ITEM`.
        anyhow::ensure!(
            !self.is_from_path || map.is_none_or(|map| !has_text(&map.key)),
            r#"this map's keys have text, which a proxy can change in a path. POST {{"cell": CELL, "item": ITEM, "key": KEY}} to /read"#
        );
        let key = self.key.as_ref().map(|key| match key {
            Value::String(word) if self.is_from_path => Given::Word(word),
            json => Given::Json(json),
        });
        let [prefix, from, to] = [&self.prefix, &self.from, &self.to].map(|it| it.as_ref().map(Given::Json));
        let bounds = Bounds { prefix, from, to, limit: self.limit, reverse: self.reverse };
        let selection = Selection::new(interface, item, key)?;
        anyhow::ensure!(!self.is_from_path || !has_sealed(&selection), NO_SEALED);
        selection.within(bounds)
    }
}

fn has_sealed(selection: &Selection<'_>) -> bool {
    match selection {
        Selection::Everything(interface) => interface.items.iter().any(|item| match item {
            Item::Value(it) => it.value.has_sealed(),
            Item::Map(it) => it.value.has_sealed(),
            _ => false,
        }),
        Selection::One { kind, .. } => kind.has_sealed(),
        Selection::Map { map, .. } => map.value.has_sealed(),
    }
}

fn has_text(kind: &Type) -> bool {
    match kind {
        Type::String => true,
        Type::Option(inner) | Type::List(inner) | Type::Array(inner, _) => has_text(inner),
        Type::Tuple(members) => members.iter().any(has_text),
        Type::Struct(members) | Type::Enum(members) => members.iter().any(|(_, kind)| has_text(kind)),
        _ => false,
    }
}

fn fields<T: DeserializeOwned>(body: Value) -> Result<T, Answer> {
    if !body.is_object() {
        return Err(Answer::bad_request("nothing was done, because the body is not a JSON object"));
    }
    serde_json::from_value(body)
        .map_err(|error| Answer::bad_request(format!("nothing was done: in the body, {error}")))
}

pub(super) fn no_arguments() -> Value {
    json!({})
}

/// Tells a field that is `null` from one that is left out.
fn given<'de, D: Deserializer<'de>, T: Deserialize<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}
