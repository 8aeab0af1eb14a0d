//! What became of a call or a read, as JSON.

use std::rc::Rc;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tess_client::{CellReading, Receipt};
use tess_interface::{Handler, Interface, Type};
use tess_protocol::{CellId, Failure, SignedCall, TypeDigest, Verdict};

use crate::session::Session;
use crate::values;

/// A method as its module describes it.
pub struct Method {
    pub plain: Handler,
    /// The same with the names of its types, if the module has them.
    pub named: Option<Handler>,
    pub args_type: TypeDigest,
    reply_type: TypeDigest,
    refusal_type: TypeDigest,
}

impl Method {
    pub fn of((plain, named): &(Interface, Interface), name: &str) -> Option<Rc<Self>> {
        let (plain, named) = (plain.call(name)?.clone(), named.call(name).cloned());
        let digest = |part: fn(&Handler) -> &Type| {
            let digest = TypeDigest::of_json(&json!(part(&plain)).to_string());
            named.as_ref().map_or(digest, |named| digest.with_names(&json!(part(named)).to_string()))
        };
        let (args_type, reply_type) = (digest(|it| &it.args), digest(|it| &it.reply));
        Some(Rc::new(Self { args_type, reply_type, refusal_type: digest(|it| &it.refusal), plain, named }))
    }

    /// The type of the verdict's value, if that is the type which the verdict names.
    fn type_of(&self, verdict: &Verdict, named: TypeDigest) -> Option<&Type> {
        match verdict {
            Verdict::Replied(_) => self.reply_type.fits(named).then_some(&self.plain.reply),
            _ => self.refusal_type.fits(named).then_some(&self.plain.refusal),
        }
    }
}

/// A last verdict. It has a `warning` if the value has to be shown as bytes. `method` is the description by which the arguments
/// were encoded, if that is at hand.
pub async fn ended(
    session: &Session,
    method: Option<&Method>,
    call: &SignedCall,
    receipt: &Receipt,
) -> Value {
    let Receipt { verdict, height, time, provenance, seq, certificate, .. } = receipt;
    let (word, (value, warning)) = match verdict {
        Verdict::Replied(bytes) => ("replied", show(session, method, call, verdict, bytes).await),
        Verdict::Refused(bytes) => ("refused", show(session, method, call, verdict, bytes).await),
        Verdict::Failed(failure @ Failure::Unfinished(_)) => {
            ("unfinished", (failure.to_string().into(), None))
        }
        Verdict::Failed(failure) => ("failed", (failure.to_string().into(), None)),
        Verdict::Accepted => unreachable!("the pool waits for the last verdict"),
    };
    let mut json = json!({
        "verdict": word, "value": value, "call": call.id().0, "cell": call.cell().to_string(), "nonce": call.nonce(),
        "height": height, "time_us": time, "provenance": provenance, "seq": seq, "certificate": certificate,
    });
    if let Some(warning) = warning {
        json["warning"] = warning.into();
    }
    json
}

/// A call that has no last verdict. The `word` is `pending` or `unknown`.
pub fn open(call: &SignedCall, word: &str, error: &str) -> Value {
    json!({ "verdict": word, "error": error, "call": call.id().0, "cell": call.cell().to_string(), "nonce": call.nonce() })
}

/// What was read of a cell, as JSON. It has a `warning` if some value has to be shown as bytes.
pub fn reading(cell: CellId, reading: &CellReading, (value, warning): (Value, Option<String>)) -> Value {
    let CellReading { certificate, summary, is_stale, .. } = reading;
    let mut json = json!({
        "cell": cell.to_string(), "height": certificate.header.height, "time_us": certificate.header.time, "seq": summary.seq,
        "certificate": certificate, "is_stale": is_stale,
    });
    json["value"] = value;
    if let Some(warning) = warning {
        json["warning"] = warning.into();
    }
    json
}

/// A query's answer as JSON, in the forms of a read and of a verdict. Its sealed fields are opened, as a read's are.
pub async fn answered(
    session: &Session,
    cell: CellId,
    handler: &Handler,
    answer: &tess_query::Answer,
) -> Result<Value> {
    let mut warning = None;
    let mut open = async |kind: &Type, bytes| match values::show(kind, bytes, &mut warning) {
        value if kind.has_sealed() => session.sealing.open(kind, value).await,
        value => Ok(value),
    };
    let (word, value) = match &answer.verdict {
        Verdict::Replied(bytes) => ("replied", open(&handler.reply, bytes).await?),
        Verdict::Refused(bytes) => ("refused", open(&handler.refusal, bytes).await?),
        Verdict::Failed(failure) => ("failed", failure.to_string().into()),
        Verdict::Accepted => unreachable!("a query ends at once"),
    };
    let tess_query::Answer { certificate, summary, is_stale, .. } = *answer;
    let mut json =
        reading(cell, &CellReading { certificate, summary, is_stale, entries: Vec::new() }, (value, warning));
    json["verdict"] = word.into();
    Ok(json)
}

/// The reply or refusal of a typed call names its type (rule `types.calls`). That is looked for in the `known` description of the method,
/// and then in that of the module which the cell has now.
async fn show(
    session: &Session,
    known: Option<&Method>,
    call: &SignedCall,
    verdict: &Verdict,
    bytes: &[u8],
) -> (Value, Option<String>) {
    let Some((named, bytes)) = call.args_type().and_then(|_| TypeDigest::split_off(bytes)) else {
        return (hex::encode(bytes).into(), None);
    };
    let shown_by = |method: Option<&Method>| {
        let mut warning = None;
        Some((values::show(method?.type_of(verdict, named)?, bytes, &mut warning), warning))
    };
    let find = async || -> Result<_> {
        let module = session.module_of(call.cell()).await?;
        let present = Method::of(&session.interface_with_names(call.cell(), &module).await?, call.method());
        shown_by(present.as_deref()).context("it is not of the type that the cell's module gives the method")
    };
    let shown = match shown_by(known) {
        Some(value) => Ok(value),
        None => Box::pin(find()).await,
    };
    match shown {
        Ok(shown) => shown,
        Err(why) => (hex::encode(bytes).into(), Some(format!("The value is shown as bytes: {why:#}"))),
    }
}
