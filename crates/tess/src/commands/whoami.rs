use std::fs;

use anyhow::Result;
use serde_json::json;

use crate::Globals;
use crate::output::Exit;

pub(crate) fn run(globals: &Globals) -> Result<Exit> {
    fs::create_dir_all(globals.made_dir()?)?;
    let key = globals.key()?.public();
    globals.output().result(json!({ "key": key }), key);
    Ok(Exit::Done)
}
