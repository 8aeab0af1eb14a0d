//! What messages are expected to cost (rule `calls.estimate`).
//!
//! **`calls.estimate`.** A call is *expected* to take its method's moving average in its cell. A cell
//! remembers the last three methods that clients called, and a tenant 16. For any other method, a cell takes
//! the lesser of its own average and the tenant's for that method, so costly calls throttle no other method.
//! Other tenants' chains count in the cell's average only until it has run a chain of its own, and never make
//! it loaded.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{BlockContext, CellHandle};

/// How many methods a cell remembers, and how many a tenant does.
const CELL_METHODS: usize = 3;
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
    pub(crate) fn of(method: &[u8]) -> Self {
        Self(
            method.iter().fold(0x811c_9dc5, |hash, &byte| (hash ^ u32::from(byte)).wrapping_mul(0x0100_0193)),
        )
    }
}

/// Estimates for the methods that clients have called last, the latest first.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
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

    pub(crate) fn note(&mut self, method: MethodTag, gas: u64) {
        let index = self.0.iter().position(|(tag, _)| *tag == method);
        let mut estimate = index.map_or_else(GasEstimate::default, |index| self.0[index].1);
        estimate.note(gas);
        (0..index.unwrap_or(N - 1)).rev().for_each(|index| self.0[index + 1] = self.0[index]);
        self.0[0] = (method, estimate);
    }

    /// Takes over each estimate that a group has changed since they were `before`.
    pub(crate) fn join(&mut self, before: &Self, of_group: &Self) {
        for &(method, estimate) in of_group.0.iter().rev() {
            if before.get(method) != Some(estimate.get()) {
                self.note(method, 0);
                self.0[0].1 = estimate;
            }
        }
    }
}

/// Part of a cell's row.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct CellEstimates {
    average: GasEstimate,
    /// Whether that is of messages in other tenants' chains, which stand in until the cell has run one of its own.
    is_borrowed: bool,
    methods: MethodEstimates<CELL_METHODS>,
}

impl CellEstimates {
    pub(crate) fn new(own: GasEstimate, of_all: GasEstimate) -> Self {
        let is_borrowed = own.0 == 0 && of_all.0 > 0;
        Self { average: if is_borrowed { of_all } else { own }, is_borrowed, ..Self::default() }
    }

    /// Rule `gas.congested`. What each message of the cell's own load is expected to take. Another tenant has no say in it, or its costly
    /// calls would make one cheap call of a client count as a load.
    pub(crate) fn own(&self) -> u64 {
        if self.is_borrowed { 0 } else { self.average.get() }
    }

    /// Counts a client's call that has joined so many others, so that the average is of what waits, and not of what is gone.
    pub(crate) fn expect(&mut self, ahead: u64, gas: u64) {
        if gas > 0 && self.own() > 0 {
            self.average = GasEstimate(((self.own() * ahead + gas) / (ahead + 1)) as u32);
        }
    }

    pub(crate) fn note(&mut self, is_own: bool, method: Option<MethodTag>, gas: u64) {
        if is_own && std::mem::take(&mut self.is_borrowed) {
            self.average = GasEstimate::default();
        }
        if is_own || self.own() == 0 {
            self.average.note(gas);
            self.is_borrowed = !is_own;
        }
        method.into_iter().for_each(|method| self.methods.note(method, gas));
    }
}

impl BlockContext {
    /// What a client's call of that method is expected to take. A cell that has not run the method goes by the tenant's other
    /// cells, if they have found it cheaper than its own average. So costly calls that load a cell do not throttle it afterwards.
    pub(crate) fn call_gas(&self, handle: CellHandle, method: &[u8]) -> u64 {
        let (row, method) = (self.row(handle), MethodTag::of(method));
        row.gas.methods.get(method).unwrap_or_else(|| {
            row.gas
                .average
                .get()
                .min(self.account_of(handle).usage.method_gas.get(method).unwrap_or(u64::MAX))
        })
    }
}
