//! P8. Each cell's history may make sense alone, and yet an answer may have run before its question.

use std::collections::HashMap;

use rayon::prelude::*;

use crate::findings::{Findings, broken};
use crate::load::Record;
use crate::replay::History;

pub(crate) fn check(record: &Record, histories: &[History], findings: &Findings) {
    let world = &record.run.world;
    record.calls.par_iter().filter(|call| call.steps().len() > 1).for_each(|call| {
        let mut heights = HashMap::new();
        for step in call.steps() {
            if heights.insert(world.subnet_of(step.cell), step.height).is_some_and(|last| step.height < last)
            {
                broken!(findings, OneOrder, "{call} goes back in height: {:?}", call.steps());
            }
        }
    });

    // Runs every cell as far as it can go, waking a cell when the step before its next one has run.
    let mut messages_run = vec![0; histories.len()];
    let mut steps_run = vec![0_u8; record.calls.len()];
    let mut awake: Vec<usize> = (0..histories.len()).collect();
    while let Some(cell) = awake.pop() {
        while let Some(message) = histories[cell].messages.get(messages_run[cell])
            && usize::from(steps_run[message.position]) == message.index
        {
            messages_run[cell] += 1;
            steps_run[message.position] += 1;
            awake.extend(message.outcome.steps.get(message.index + 1).map(|next| world.index_of(next.cell)));
        }
    }
    for (history, run) in histories.iter().zip(messages_run) {
        if let Some(message) = history.messages.get(run) {
            broken!(
                findings,
                OneOrder,
                "in no order of all the cells can {message} follow the step before it"
            );
        }
    }
}
