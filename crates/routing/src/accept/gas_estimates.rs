//! What messages are expected to cost (rule `calls.estimate`).

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockContext, CellHandle};

/// How many methods a cell remembers, and how many a tenant does.
pub(crate) const CELL_METHODS: usize = 3;
pub(crate) const TENANT_METHODS: usize = 16;

/// A moving average of what a message costs. It is 0 until one has run.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct GasEstimate(u32);

impl GasEstimate {
    pub(crate) fn note(&mut self, gas: u64) {
        let average = if self.0 == 0 { gas } else { (7 * u64::from(self.0) + gas) / 8 };
        self.0 = average.try_into().unwrap_or(u32::MAX);
    }

    pub(crate) fn get(self) -> u64 {
        self.0.into()
    }
}

/// An FNV-1a hash of a method's name. A name that is made to collide moves an estimate no more than cheap calls of the method do.
#[derive(Clone, Copy, Debug, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MethodTag(u32);

impl MethodTag {
    pub(crate) fn of(method: &str) -> Self {
        Self(
            method.bytes().fold(0x811c_9dc5, |hash, byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)),
        )
    }
}

/// Estimates for the methods that clients have called last, the latest first.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct MethodEstimates<const N: usize>([(MethodTag, GasEstimate); N]);

impl<const N: usize> Default for MethodEstimates<N> {
    fn default() -> Self {
        Self([Default::default(); N])
    }
}

impl<const N: usize> MethodEstimates<N> {
    fn get(&self, method: MethodTag) -> Option<u64> {
        self.0.iter().find(|(tag, _)| *tag == method).map(|(_, estimate)| estimate.get())
    }

    fn note(&mut self, method: MethodTag, gas: u64) {
        let index = self.0.iter().position(|(tag, _)| *tag == method);
        let mut estimate = index.map_or_else(GasEstimate::default, |index| self.0[index].1);
        estimate.note(gas);
        (0..index.unwrap_or(N - 1)).rev().for_each(|index| self.0[index + 1] = self.0[index]);
        self.0[0] = (method, estimate);
    }
}

impl BlockContext {
    /// What a client's call of that method is expected to take. A cell that has not run the method goes by the tenant's other
    /// cells, if they have found it cheaper than its own average. So costly calls that load a cell do not throttle it afterwards.
    pub(crate) fn call_gas(&self, handle: CellHandle, method: &str) -> u64 {
        let (row, method) = (self.row(handle), MethodTag::of(method));
        row.method_gas.get(method).unwrap_or_else(|| {
            row.call_gas().min(self.account_of(handle).usage.method_gas.get(method).unwrap_or(u64::MAX))
        })
    }

    /// Notes what a client's call has cost in all.
    pub(crate) fn note_call_cost(&mut self, handle: CellHandle, method: MethodTag, gas: u64) {
        let tenant = self.id(handle).tenant;
        self.row_mut(handle).method_gas.note(method, gas);
        self.usage_mut(tenant).method_gas.note(method, gas);
    }
}
