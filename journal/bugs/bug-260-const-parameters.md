# Bug 260: a type's const parameter changed unseen

**How it showed.** With `#[data] struct Fixed<const DECIMALS: u32>(u64)`, a deploy changed a price from `Fixed<2>` to `Fixed<4>`, and 500 read as 5.

**Cause.** A description has a type's name and fields, and the parameter was in neither.

**Fix.** `#[data]` refuses a const parameter that no field uses. Describing it would have changed a released section, so that unchanged cells of version 9 could not take their own source again.

**Test.** `a_const_parameter_that_the_description_would_lack_is_refused`.
