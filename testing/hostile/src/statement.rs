//! The pieces of WebAssembly from which a recipe's code is made.

use serde::{Deserialize, Serialize};

/// Declares [`Statement`] from a table of its variants and their text.
macro_rules! statements {
    ($($name:ident $text:literal)*) => {
        /// A few instructions that leave the operand stack as they found it.
        ///
        /// They work on the locals `$a` (an `i32`), `$b` (an `i64`), `$f` (an `f64`) and `$g` (an `f32`), and use
        /// the functions and globals that every recipe's module has.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
        #[allow(missing_docs, reason = "each is its own text")]
        pub enum Statement { $($name),* }

        impl Statement {
            pub const ALL: &[Self] = &[$(Self::$name),*];

            pub(crate) fn text(self) -> &'static str {
                match self { $(Self::$name => $text),* }
            }
        }
    };
}

statements! {
    Get "call $probe (drop (call $get (i32.const 256) (global.get $probe_len) (i32.const 0) (i32.const 0)))"
    GetAndCopy "call $pick (drop (call $get (i32.const 256) (global.get $key_len) (global.get $buffer) (i32.const 65536)))"
    Next "call $probe (drop (call $next (i32.const 256) (global.get $probe_len) (i32.const 0) (i32.const 0)))"
    Put "call $pick (call $put (i32.const 256) (global.get $key_len) (i32.const 0) (global.get $value_len))"
    PutEmpty "call $pick (call $put (i32.const 256) (global.get $key_len) (i32.const 0) (i32.const 0))"
    PutShort "call $probe (call $put (i32.const 256) (global.get $probe_len) (i32.const 64) (i32.const 8))"
    Delete "call $pick (call $delete (i32.const 256) (global.get $key_len))"
    DeleteShort "call $probe (call $delete (i32.const 256) (global.get $probe_len))"
    SendHere "(call $send_to (i32.load (i32.const 1048)) (i32.load (i32.const 1052)))"
    SendAway "(call $send_to (i32.xor (i32.load (i32.const 1048)) (i32.const 1)) (i32.const 1))"
    SendNowhere "(call $send_to (i32.load (i32.const 1048)) (call $random))"
    SendToOperator "(call $send_to (i32.load16_u (i32.const 1048)) (i32.const 0))"
    TimerNow "(call $set_timer_at (i64.const 0))"
    TimerLater "(call $set_timer_at (i64.shl (i64.extend_i32_u (call $random)) (i64.const 31)))"
    Sha256 "(call $sha256 (global.get $buffer) (global.get $value_len) (i32.const 208))"
    NewId "(call $new_id (global.get $buffer) (global.get $value_len) (i32.const 208))"
    ForgetCall "(call $forget_call)"
    P256Verify "(drop (call $p256_verify (i32.const 832) (global.get $buffer) (global.get $value_len) (i32.const 897) (i32.const 70)))"
    HasRoom "(drop (call $has_room (i32.const 1)))"
    Log "(call $log (i32.const 512) (global.get $value_len))"
    Grow "(drop (memory.grow (i32.const 1)))"
    GrowAndTouch "(if (i32.ge_s (local.tee $a (memory.grow (i32.const 1))) (i32.const 0)) (then (call $touch (local.get $a))))"
    TouchPage "(call $touch (i32.rem_u (call $random) (memory.size)))"
    Fill "(memory.fill (global.get $buffer) (local.get $a) (global.get $value_len))"
    Copy "(memory.copy (global.get $buffer) (i32.const 3) (global.get $value_len))"
    CopyNothing "(memory.copy (local.get $zero) (local.get $zero) (local.get $zero))"
    Size "(local.set $a (memory.size))"
    Store "(i32.store offset=64 (local.get $zero) (local.get $a))"
    StoreFar "(i32.store offset=4000 (i32.const 0) (i32.const 0))"
    StoreAnywhere "(i32.store8 offset=2048 (i32.and (call $random) (global.get $mask)) (local.get $a))"
    Load "(local.set $zero (i32.load offset=128 (local.get $zero)))"
    LoadAnywhere "(local.set $a (i32.load8_u (i32.and (i32.add (call $random) (local.get $a)) (global.get $mask))))"
    LoadAcrossStore "(i32.store8 (i32.const 65) (local.get $a)) (local.set $a (i32.load (i32.const 63)))"
    Add "(local.set $a (i32.add (local.get $a) (i32.const 3)))"
    Move "(local.set $a (local.get $a))"
    Tee "local.get $a local.tee $a local.tee $a local.tee $a drop"
    Global "(global.set $seed (global.get $seed))"
    Shift "(local.set $b (i64.rotl (i64.shl (local.get $b) (local.get $b)) (local.get $b)))"
    Count "(local.set $b (i64.popcnt (i64.clz (i64.ctz (i64.popcnt (local.get $b))))))"
    Compare "(local.set $a (i32.eqz (i32.eqz (i32.eqz (i32.eqz (local.get $a))))))"
    Multiply "(local.set $b (i64.mul (i64.mul (local.get $b) (i64.const 0x123456789)) (local.get $b)))"
    Divide "(local.set $b (i64.rem_s (i64.const 0x7fffffffffffffff) (i64.or (local.get $b) (i64.const 3))))"
    Select "(local.set $a (select (local.get $a) (i32.const 1) (local.get $a)))"
    Denormal "(local.set $f (f64.div (f64.const 1e-310) (f64.add (local.get $f) (f64.const 3))))"
    DenormalSum "(local.set $f (f64.sub (f64.add (f64.const 3e-308) (local.get $f)) (f64.const 2.9e-308)))"
    DenormalRoot "(local.set $g (f32.demote_f64 (f64.mul (f64.sqrt (f64.const 1e-310)) (f64.const 1e115))))"
    Round "(local.set $f (f64.nearest (f64.ceil (f64.floor (f64.trunc (local.get $f))))))"
    Sign "(local.set $f (f64.neg (f64.abs (f64.neg (f64.copysign (local.get $f) (local.get $f))))))"
    Minimum "(local.set $f (f64.min (f64.max (local.get $f) (local.get $f)) (f64.const nan)))"
    CompareFloats "(local.set $a (f64.eq (local.get $f) (f64.reinterpret_i64 (local.get $b))))"
    Reinterpret "(local.set $b (i64.reinterpret_f64 (f64.reinterpret_i64 (i64.reinterpret_f64 (f64.reinterpret_i64 (local.get $b))))))"
    Convert "(local.set $b (i64.trunc_sat_f32_u (f32.convert_i64_u (i64.trunc_sat_f64_u (f64.convert_i64_u (local.get $b))))))"
    Nop "nop"
    Drop "(drop (local.get $b))"
    Spill "local.get $b local.get $b local.get $b local.get $b (block) drop drop drop drop"
    Discard "(block local.get $b local.get $b local.get $b local.get $b (block) br 0)"
    Block "(block)"
    BlockWithValue "(drop (block (result i32) (block (result i32) (local.get $a)) (block)))"
    Loop "(loop)"
    If "(if (local.get $zero) (then) (else))"
    Jump "(block (br 0))"
    BranchAtRandom "(block (br_if 0 (i32.lt_s (call $random) (i32.const 0))) (nop))"
    Switch "(block (block (block (br_table 0 1 2 0 1 2 0 1 (i32.shr_u (call $random) (i32.const 29)))) nop) nop)"
    Call "call $nothing"
    CallWide "(call $wide (local.get $b) (local.get $b) (local.get $b) (local.get $b) (local.get $b) (local.get $b)
        (local.get $b) (local.get $b) (local.get $b) (local.get $b) (local.get $b) (local.get $b))"
    CallAtRandom "(call_indirect (i32.rem_u (call $random) (global.get $slots)))"
    Recurse "(call $recurse (i32.const 1500))"
    Last "call $probe (drop (call $last (i32.const 0) (i32.const 0) (i32.const 256) (global.get $probe_len) (i32.const 0) (i32.const 0)))"
}
