//! Makes calls in the form that every release takes, and notes what should come of them.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use borsh::BorshSerialize;
use probe::{Op, script};
use tess_client::{Client, ConnectionPool};
use tess_crypto::{Hash, PublicKey, SecretKey};
use tess_old_data::{Expected, OWNER, USER, cell, key};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::manager::{Quotas, Tenant};
use tess_protocol::{Call, CellId, Nonce, SignedCall, SubnetId, TenantId, Verdict, decode, encode};

use crate::network::first_node;

pub(crate) struct Driver {
    pub(crate) pool: ConnectionPool,
    pub(crate) expected: Expected,
    pub(crate) operator: SecretKey,
    nonces: BTreeMap<(PublicKey, CellId), Nonce>,
}

impl Driver {
    pub(crate) fn new(pool: ConnectionPool, operator: SecretKey) -> Self {
        Self { pool, expected: Expected::default(), operator, nonces: BTreeMap::new() }
    }

    pub(crate) fn sign(
        &mut self,
        key: &SecretKey,
        cell: CellId,
        method: &str,
        args: &[u8],
    ) -> Result<SignedCall> {
        let next = self.nonces.entry((key.public(), cell)).or_default();
        let nonce = std::mem::replace(next, next.next());
        Ok(Call { network: self.pool.network().id, cell, nonce, method, args }.sign(key)?)
    }

    pub(crate) async fn call(
        &mut self,
        key: &SecretKey,
        cell: CellId,
        method: &str,
        args: &[u8],
    ) -> Result<()> {
        let call = self.sign(key, cell, method, args)?;
        let verdict = self.pool.send(&Client::new(key.clone()), call).await?.verdict;
        ensure!(matches!(verdict, Verdict::Replied(_)), "`{method}` on {cell} ended as {verdict:?}");
        Ok(())
    }

    pub(crate) async fn run(&mut self, probe: CellId, ops: &[Op]) -> Result<()> {
        self.call(&key(USER), probe, "run", &script(ops)).await
    }

    /// Sends a call that will get its last verdict only from a later release.
    pub(crate) fn leave_unanswered(&mut self, call: SignedCall) {
        self.expected.unanswered_calls.push(call.bytes().to_vec());
        drop(self.pool.send(&Client::new(key(USER)), call));
    }

    pub(crate) fn expect(&mut self, probe: CellId, tags: impl IntoIterator<Item = u64>) {
        self.expected.records.push((probe, tags.into_iter().collect()));
    }

    pub(crate) async fn operate(
        &mut self,
        subnet: u16,
        method: &str,
        args: impl BorshSerialize,
    ) -> Result<()> {
        // `tess up` uses the operator's key too.
        let (operator, manager) = (self.operator.public(), cell(subnet, TenantId::OPERATOR, 0));
        let (nonce, seen) =
            (KeyRange::only(keys::nonce(manager, &operator)), self.pool.verifier().newest(manager.subnet));
        if let Some((_, next)) =
            self.pool.read_from(first_node(subnet), seen, vec![nonce]).await?.pages[0].entries.first()
        {
            self.nonces.insert((operator, manager), decode(next)?);
        }
        self.call(&self.operator.clone(), manager, method, &encode(&args)).await
    }

    pub(crate) async fn admit(&mut self, subnet: u16, id: TenantId, quotas: Quotas) -> Result<()> {
        let tenant = Tenant { name: format!("tenant {id}"), owner: key(OWNER).public(), quotas };
        let operator = Client::new(self.operator.clone());
        if self.operate(subnet, "admit", (id, tenant.clone())).await.is_err() {
            // From protocol version 14 on, a tenant must be introduced to its second subnet.
            self.pool.manager(&operator, SubnetId(subnet), TenantId::OPERATOR).admit(id, tenant).await?;
        }
        Ok(())
    }

    /// Calls the manager of this cell's tenant.
    pub(crate) async fn manage(&mut self, of: CellId, method: &str, args: &[u8]) -> Result<()> {
        self.call(&key(OWNER), CellId { number: 0, ..of }, method, args).await
    }

    pub(crate) async fn create(&mut self, cell: CellId, name: Option<&str>, module: &[u8]) -> Result<()> {
        self.manage(cell, "deploy", module).await?;
        self.manage(cell, "create", &encode(&(cell.number, name, Hash::of(module), Vec::<u8>::new()))).await
    }
}
