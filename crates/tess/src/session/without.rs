//! `--without-subnet`, for the commands that must otherwise hear from every subnet.

use tess_client::Error;
use tess_protocol::SubnetId;

use super::Session;
use crate::output::Output;

#[derive(Default, clap::Args)]
pub(crate) struct Without {
    /// If this subnet is down, go on as if the tenant had no cell there. Nothing can check that. Repeat it for several
    #[arg(long, value_name = "N")]
    without_subnet: Vec<u16>,
}

impl Without {
    /// Points to the option, if `error` may be a silent subnet's.
    pub(crate) fn suggest(&self, output: Output, error: &anyhow::Error) {
        let is_silence =
            error.chain().any(|it| matches!(it.downcast_ref(), Some(Error::ReadTimedOut { .. })));
        if is_silence && self.without_subnet.is_empty() {
            output.remark("If subnet N is down, and the tenant has no cell there, add `--without-subnet N`.");
        }
    }

    /// A subnet that answers is asked as usual, so the option does no harm where it has been forgotten in a script.
    pub(crate) async fn apply(&self, session: &Session) {
        if self.without_subnet.is_empty() {
            return;
        }
        for subnet in session.leave_out_silent(|SubnetId(id)| self.without_subnet.contains(&id)).await {
            session.remark(format!(
                "warning: subnet {subnet} is silent, and is taken to have no cell of the tenant's."
            ));
        }
    }
}
