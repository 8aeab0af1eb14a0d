//! A family of attacks, described by a few numbers.

use serde::{Deserialize, Serialize};

use crate::{Attack, Call, Statement};

/// Replaced in each copy of a module by the copy's number, so that the copies share no machine code.
const SERIAL_MARK: &[u8; 8] = b"(serial)";
/// The generator of P-256, and a signature that is well formed, so that checking it takes the whole time.
const KEY_AND_SIGNATURE: &str = "046b17d1f2e12c4247f8bce6e563a440f277037d812deb33a0f4a13945d898c296\
    4fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5\
    304402205ac635d8aa3a93e7b3ebbd55769886bc651d06b0cc53b0f63bce3c3e27d2604b\
    02204fe342e2fe1a7f9b8ee7eb4a7c0f9e162bce33576b315ececbb6406837bf51f5";
/// What one call of `fill` may cost, by a rough reckoning that errs high.
const FILL_GAS: u32 = 15_000_000;

/// How the handler ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ending {
    Reply,
    Refuse,
    Trap,
    Panic,
    /// Calls the same handler of the next module's cell, and replies. So one call starts a chain with no end.
    PassOn,
}

/// A module whose handler `go` runs some statements, and a store for them to work on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Recipe {
    pub statements: Vec<Statement>,
    /// How many times the statements are written out, one after another.
    pub unrolled: u32,
    /// How many loops are opened around them, and how many values wait on the operand stack meanwhile.
    pub nesting: u32,
    pub operands: u32,
    /// How many unused locals their function has.
    pub locals: u32,
    /// How many times that function goes through them.
    pub turns: u32,
    /// How many copies of that function `go` calls, and how many more are never called.
    pub functions: u32,
    pub idle_functions: u32,
    pub ending: Ending,

    /// How many copies of the module there are, each with one cell.
    pub modules: u32,
    /// Of 64 KiB.
    pub pages: u32,
    pub table_slots: u32,
    /// How many different functions the table holds.
    pub table_functions: u32,
    pub types: u32,
    /// How many parameters each of those functions and types has.
    pub parameters: u32,
    pub handlers: u32,
    pub data_segments: u32,
    pub segment_bytes: u32,

    /// How many keys are stored in the first cell before the first `go`.
    pub keys: u32,
    /// The keys form chains of this many. Each key of a chain has one bit set, so the trie has a level for each.
    pub depth: u32,
    /// The length of the key with which the end of a chain is sought.
    pub probe_bytes: u32,
    /// The length of values, and of whatever else a statement copies or sends.
    pub value_bytes: u32,
}

impl Default for Recipe {
    fn default() -> Self {
        Self {
            statements: Vec::new(),
            unrolled: 1,
            nesting: 0,
            operands: 0,
            locals: 0,
            turns: 1,
            functions: 1,
            idle_functions: 0,
            ending: Ending::Reply,
            modules: 1,
            pages: 2,
            table_slots: 1,
            table_functions: 1,
            types: 0,
            parameters: 0,
            handlers: 0,
            data_segments: 0,
            segment_bytes: 0,
            keys: 0,
            depth: 1,
            probe_bytes: 4,
            value_bytes: 8,
        }
    }
}

impl Recipe {
    pub fn attack(&self, name: &'static str, calls_per_s: u32) -> Attack {
        let wasm = wat::parse_str(self.text()).expect("every recipe is well formed");
        let mark = wasm.windows(SERIAL_MARK.len()).position(|bytes| bytes == SERIAL_MARK);
        let mark = mark.expect("every module has the mark");
        let copy =
            |serial: u64| [&wasm[..mark], &serial.to_le_bytes(), &wasm[mark + SERIAL_MARK.len()..]].concat();
        let each = (FILL_GAS / self.key_gas()).max(1);
        let fill = |first: u32| {
            let args = [first, self.keys.min(first + each)].map(u32::to_le_bytes).concat();
            Call { cell: 1, method: "fill", args }
        };
        Attack {
            name,
            modules: (0..self.modules.into()).map(copy).collect(),
            setup: (0..self.keys).step_by(each as usize).map(fill).collect(),
            calls: (1..=self.modules).map(|cell| Call { cell, method: "go", args: Vec::new() }).collect(),
            calls_per_s,
        }
    }

    /// More than it costs to store one key.
    pub fn key_gas(&self) -> u32 {
        6_000 + 3 * (self.key_bytes() + self.value_bytes) + 200 * self.depth
    }

    /// Four bytes name the chain, and the rest have a bit for each level.
    fn key_bytes(&self) -> u32 {
        4 + self.depth.div_ceil(8)
    }

    /// In memory, the endings are at 0, a key is built at 256, a call at 768 or 1200, and the invocation is at
    /// 1024. The bytes from 512 are not valid text, and a P-256 key and signature are at 832.
    fn text(&self) -> String {
        let Self { pages, modules, depth, probe_bytes, value_bytes, table_slots, .. } = *self;
        let (key_bytes, keys, chains) = (self.key_bytes(), self.keys.max(1), (self.keys / depth).max(1));
        let args_bytes = value_bytes.min(16 << 10);
        let (buffer, mask) = (if pages > 1 { 65_536 } else { 2_048 }, (1 << (pages << 15).ilog2()) - 1);
        let calls: String = (0..self.functions).map(|index| format!("call $work{index} ")).collect();
        let ending = match self.ending {
            Ending::Reply => "",
            Ending::Refuse => "(return (i64.const 0x100000001))",
            Ending::Trap => "unreachable",
            Ending::Panic => "(call $panic (i32.const 512) (global.get $value_len))",
            Ending::PassOn => "call $pass_on",
        };
        let signed = KEY_AND_SIGNATURE.as_bytes().chunks(2).map(|byte| format!(r"\{}", byte.escape_ascii()));
        let signed = String::from_iter(signed);
        let (mark, not_text) = (String::from_utf8_lossy(SERIAL_MARK), r"\ff".repeat(256));
        format!(
            r#"(module
            (import "tess" "get" (func $get (param i32 i32 i32 i32) (result i32)))
            (import "tess" "next" (func $next (param i32 i32 i32 i32) (result i64)))
            (import "tess" "last" (func $last (param i32 i32 i32 i32 i32 i32) (result i64)))
            (import "tess" "put" (func $put (param i32 i32 i32 i32)))
            (import "tess" "delete" (func $delete (param i32 i32)))
            (import "tess" "send" (func $send (param i32 i32) (result i32)))
            (import "tess" "has_room" (func $has_room (param i32) (result i32)))
            (import "tess" "set_timer" (func $set_timer (param i32 i32)))
            (import "tess" "log_text" (func $log (param i32 i32)))
            (import "tess" "panic" (func $panic (param i32 i32)))
            (import "tess" "new_id" (func $new_id (param i32 i32 i32)))
            (import "tess" "forget_call" (func $forget_call))
            (import "tess" "sha256" (func $sha256 (param i32 i32 i32)))
            (import "tess" "p256_verify" (func $p256_verify (param i32 i32 i32 i32 i32) (result i32)))
            (memory {pages})
            (table {table_slots} funcref)
            (global (export "__heap_base") i32 (i32.const 1024))
            (global $seed (mut i32) (i32.const 0))
            (global $bit_at (mut i32) (i32.const 260))
            (global $key_len i32 (i32.const {key_bytes}))
            (global $probe_len i32 (i32.const {probe_bytes}))
            (global $value_len i32 (i32.const {value_bytes}))
            (global $buffer i32 (i32.const {buffer}))
            (global $mask i32 (i32.const {mask}))
            (global $slots i32 (i32.const {table_slots}))
            (data (i32.const 0) "\00\01{mark}")
            (data (i32.const 832) "{signed}")
            (data (i32.const 512) "{not_text}")

            (func $random (result i32)
              (global.set $seed (i32.add (i32.mul (global.get $seed) (i32.const 1664525)) (i32.const 1013904223)))
              (i32.xor (global.get $seed) (i32.shr_u (global.get $seed) (i32.const 15))))
            (func $chain (param $chain i32)
              (i32.store8 (global.get $bit_at) (i32.const 0))
              (i32.store (i32.const 256) (i32.mul (local.get $chain) (i32.const 0x9e3779b1))))
            (func $key (param $n i32) (local $bit i32)
              (call $chain (i32.div_u (local.get $n) (i32.const {depth})))
              (local.set $bit (i32.rem_u (local.get $n) (i32.const {depth})))
              (global.set $bit_at (i32.add (i32.const 260) (i32.shr_u (local.get $bit) (i32.const 3))))
              (i32.store8 (global.get $bit_at) (i32.shr_u (i32.const 128) (i32.and (local.get $bit) (i32.const 7)))))
            (func $pick (call $key (i32.rem_u (call $random) (i32.const {keys}))))
            (func $probe (call $chain (i32.rem_u (call $random) (i32.const {chains}))))
            (func $send_to (param $tenant i32) (param $number i32)
              (i32.store (i32.const 1200) (local.get $tenant))
              (i32.store (i32.const 1204) (local.get $number))
              (i64.store (i32.const 1208) (i64.const 0x6f6e00000002))
              (i32.store (i32.const 1214) (i32.const {args_bytes}))
              (i64.store offset={args_bytes} (i32.const 1218) (i64.const 0))
              (drop (call $send (i32.const 1200) (i32.add (i32.const 26) (i32.const {args_bytes})))))
            (func $set_timer_at (param $at i64)
              (i64.store (i32.const 1200) (local.get $at))
              (i64.store (i32.const 1208) (i64.const 0x6f6e00000002))
              (i32.store (i32.const 1214) (i32.const {args_bytes}))
              (call $set_timer (i32.const 1200) (i32.add (i32.const 18) (i32.const {args_bytes}))))
            (func $pass_on
              (i32.store (i32.const 768) (i32.load (i32.const 1048)))
              (i32.store (i32.const 772) (i32.add (i32.const 1) (i32.rem_u (i32.load (i32.const 1052)) (i32.const {modules}))))
              (i64.store (i32.const 776) (i64.const 0x6f6700000002))
              (drop (call $send (i32.const 768) (i32.const 26))))
            (func $touch (param $page i32) (local $at i32)
              (loop (i32.store8 offset=4095 (i32.add (i32.shl (local.get $page) (i32.const 16)) (local.get $at)) (i32.const 0))
                (br_if 0 (i32.ne (i32.const 65536) (local.tee $at (i32.add (local.get $at) (i32.const 4096)))))))
            (func $nothing)
            (func $wide (param i64 i64 i64 i64 i64 i64 i64 i64 i64 i64 i64 i64))
            (func $recurse (param $n i32) (if (local.get $n) (then (call $recurse (i32.sub (local.get $n) (i32.const 1))))))

            (func (export "call:fill") (result i64) (local $n i32)
              (local.set $n (i32.load (i32.const 1128)))
              (loop (call $key (local.get $n))
                (call $put (i32.const 256) (global.get $key_len) (i32.const 0) (global.get $value_len))
                (br_if 0 (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (i32.load (i32.const 1132)))))
              (i64.const 1))
            (func $no (export "call:no") (export "timer:no") (result i64) (i64.const 1))
            (func (export "call:go") (result i64)
              (global.set $seed (i32.mul (i32.load (i32.const 1040)) (i32.const 0x85ebca6b)))
              {calls} {ending} (i64.const 1))
            {} {})"#,
            self.functions_text(),
            self.padding_text(),
        )
    }

    fn functions_text(&self) -> String {
        let times = |text: &str, count: u32| format!("{text} ").repeat(count as usize);
        let statements: Vec<_> = self.statements.iter().map(|statement| statement.text()).collect();
        let body = [
            "(local $a i32) (local $b i64) (local $f f64) (local $g f32) (local $zero i32) (local $turn i32)"
                .into(),
            format!("(local {}) loop", times("i64", self.locals)),
            times("local.get $a", self.operands),
            times("loop", self.nesting),
            times(&statements.join(" "), self.unrolled),
            times("local.get $zero br_if 0 end", self.nesting),
            times("drop", self.operands),
            "(local.tee $turn (i32.add (local.get $turn) (i32.const 1)))".into(),
            format!("i32.const {} i32.lt_u br_if 0 end", self.turns),
        ];
        let body = body.join(" ");
        (0..self.functions + self.idle_functions).map(|index| format!("(func $work{index} {body})")).collect()
    }

    /// What is there only to be loaded.
    fn padding_text(&self) -> String {
        let each = |count: u32, text: &dyn Fn(u32) -> String| (0..count).map(text).collect::<String>();
        let parameter = |index: u32, bit: u32| if index >> (bit % 8) & 1 == 0 { "i32 " } else { "f64 " };
        let bytes = self.segment_bytes.min((self.pages << 16) - 2_048);
        let place = |index: u64| {
            2_048
                + u64::from((self.pages << 16) - 2_048 - bytes) * (index + 1) / u64::from(self.data_segments)
        };
        let table_functions = self.table_functions.min(self.table_slots);
        [
            each(table_functions, &|index| {
                format!("(func $slot{index} (param {}))", each(self.parameters, &|_| "f64 ".into()))
            }),
            format!(
                "(elem (i32.const 0) {})",
                each(self.table_slots, &|slot| format!("$slot{} ", slot % table_functions))
            ),
            each(self.types, &|index| {
                format!(
                    "(type (func (param {})))",
                    each(self.parameters, &|bit| parameter(index, bit).into())
                )
            }),
            each(self.handlers, &|index| format!(r#"(export "call:{index}" (func $no))"#)),
            each(self.data_segments, &|index| {
                format!(r#"(data (i32.const {}) "{}")"#, place(index.into()), "x".repeat(bytes as usize))
            }),
        ]
        .concat()
    }
}
