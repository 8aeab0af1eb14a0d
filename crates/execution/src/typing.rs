//! Rules `types.calls`, `types.messages` and `types.untyped`: each message names its types, and runs only in a handler that has the same.
//!
//! **`types.calls`.** A client's typed call fails without running if the module's interface differs at that
//! moment. The answer handlers of its chain always run, since they may have steps to undo. So its reply or
//! refusal begins with the digest of the type that the last handler declares.
//!
//! **`types.messages`.** A cell's typed call carries a digest of its arguments' type, and of any awaited
//! reply's. Answers and contexts carry one too. Replicas compute the digests from modules' descriptions,
//! covering only the enum variants that the value has.
//!
//! A call that does not fit fails without running, and an answer that does not fit is `Unreadable`. A context
//! that does not fit, which only a restore can cause, fails its handler.

use tess_protocol::catalog::Member;
use tess_protocol::manager::CREATE_MEMBER;
use tess_protocol::{Failure, SignedCall, TypeDigest, decode};
use tess_routing::{Answer, AnswerType, Body, MethodHistory, Request, ReturnStack};

use crate::sandbox::{self, Entry, ModuleTypes};

/// What a message says of the types in which it was written.
#[derive(Clone, Copy)]
pub(crate) enum Claim {
    /// The manager sees to these: the arguments of `init` and of conversions, and those of timers, whose types no upgrade
    /// may change while any is set.
    Trusted,
    UntypedCall,
    ClientCall(TypeDigest),
    CellCall {
        args: TypeDigest,
        awaits_reply: bool,
    },
    Answer {
        context: Option<TypeDigest>,
        answer: AnswerType,
    },
}

impl Claim {
    pub(crate) fn of_client(call: &SignedCall) -> Self {
        call.args_type().map_or(Self::UntypedCall, Self::ClientCall)
    }

    pub(crate) fn of(body: &Body, return_stack: &ReturnStack) -> Self {
        match body {
            Body::Client(call) => Self::of_client(call),
            Body::Call { method, .. } => method.args_type.map_or(Self::UntypedCall, |args| Self::CellCall {
                args,
                awaits_reply: return_stack.wants_answer_type(),
            }),
            Body::Answer { handler, .. } => {
                Self::Answer { context: handler.args_type, answer: handler.answer_type }
            }
            Body::Timer { .. } => Self::Trusted,
        }
    }

    /// Whether it holds in any module, which saves most messages a search for their handler's types.
    pub(crate) fn needs_no_check(self, methods: &MethodHistory) -> bool {
        match self {
            Self::Trusted => true,
            Self::UntypedCall => methods.typed_only.is_empty(),
            _ => false,
        }
    }

    /// A handler that is gone is left to fail as it does for any message.
    pub(crate) fn check(
        self,
        module: ModuleTypes,
        methods: &MethodHistory,
        entry: Entry,
        input: &[u8],
        gas: &mut u64,
    ) -> Result<(), Failure> {
        let Some(types) = module.handler(entry) else { return Ok(()) };
        let fits = |ours: Option<TypeDigest>, theirs| ours.is_some_and(|ours| ours.fits(theirs));
        let require = |fits| if fits { Ok(()) } else { Err(Failure::other_types()) };
        match (self, entry) {
            (Self::UntypedCall, _) if methods.typed_only.contains(&types.method_number) => {
                Err(Failure::needs_types())
            }
            (Self::ClientCall(args), _) => require(fits(types.for_clients.map(|it| it.args), args)),
            (Self::CellCall { args, awaits_reply: true }, _) => {
                require(fits(types.args.digest_awaiting(&types.reply, input, gas), args))
            }
            (Self::CellCall { args, .. }, _) => require(fits(types.args.digest(input, gas), args)),
            (Self::Answer { context: saved, answer: named }, Entry::Answer { context, answer, .. }) => {
                if saved.is_some_and(|saved| !fits(types.args.digest(context, gas), saved)) {
                    return Err(Failure::other_context());
                }
                let (awaited, value) = match answer {
                    sandbox::Answer::Replied(reply) => (&types.awaited[0], reply),
                    sandbox::Answer::Refused(refusal) => (&types.awaited[1], refusal),
                    sandbox::Answer::Failed(_) | sandbox::Answer::Unreadable => return Ok(()),
                };
                match named {
                    AnswerType::Unnamed => Ok(()),
                    AnswerType::Named(named) if fits(awaited.digest(value, gas), named) => Ok(()),
                    // Rule `messages.unreadable` then runs the handler without the answer, since it may have steps to undo.
                    _ => Err(Failure::Trapped("the answer is not of the type that the handler takes".into())),
                }
            }
            _ => Ok(()),
        }
    }
}

/// Names the types of a call that the module has written for the line `callee` of its schema, and of its context.
pub(crate) fn name_request(module: ModuleTypes, callee: Option<u64>, request: &mut Request, gas: &mut u64) {
    let Request { to, method, args, handler, context, .. } = request;
    // A request to create a member names the types of its `init`. The manager's own answer has one type for good.
    let is_a_creation = to.is_manager() && method.name == CREATE_MEMBER;
    let creation = is_a_creation.then(|| decode::<(Member, Vec<u8>)>(args).ok()).flatten();
    let args = creation.as_ref().map_or(&args[..], |(_, init_args)| init_args);
    let awaits_reply = !handler.is_empty();
    // A line that the module lacks gives a digest that fits no method.
    method.args_type = callee.map(|callee| {
        let digest = module.callee(callee).and_then(|[kind, reply]| match awaits_reply && !is_a_creation {
            true => kind.digest_awaiting(reply, args, gas),
            false => kind.digest(args, gas),
        });
        digest.unwrap_or(TypeDigest::UNDESCRIBED)
    });
    if awaits_reply {
        handler.args_type = module.answer_handler(handler).and_then(|types| types.args.digest(context, gas));
        handler.answer_type =
            callee.filter(|_| !is_a_creation).map_or(AnswerType::Unnamed, |_| AnswerType::Wanted);
    }
}

/// Names the type of a reply or a refusal to the cell or client that wants it. The cell may have been upgraded since the call
/// first ran, so the type is that of the handler which has ended it.
pub(crate) fn name_answer(
    module: ModuleTypes,
    entry: Entry,
    answer: &mut Answer,
    return_stack: &mut ReturnStack,
    gas: &mut u64,
) {
    let Some(types) = module.handler(entry) else { return };
    let (value, kind, for_clients) = match answer {
        Answer::Replied(reply) => (reply, &types.reply, types.for_clients.map(|it| it.reply)),
        Answer::Refused(refusal) => (refusal, &types.refusal, types.for_clients.map(|it| it.refusal)),
        Answer::Failed(_) => return,
    };
    if return_stack.ends_a_typed_call() {
        value.splice(..0, for_clients.unwrap_or(TypeDigest::UNDESCRIBED).0);
    } else if let Some(digest) = kind.digest(value, gas) {
        return_stack.name_answer(digest);
    }
}
