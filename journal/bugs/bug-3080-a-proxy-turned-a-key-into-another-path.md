# Bug 3080: a proxy turned a key into another path

**Found by** the tester of deployments, with nginx in front of a real bridge.

**How it showed.** Under a prefix, nginx decodes a path and resolves it before passing it on. The key `/bob` read Bob's entry, `../notes` read the whole map, and erasing the person `/bob` destroyed Bob's sealing key.
With no proxy at all, `fetch` dropped the key `.`, and the stored entry was reported as absent.

**Cause.** Users' text was a segment of the path. What arrives is a well-formed request for something else, so no check in the bridge can find it.

| Option | Verdict |
|---|---|
| Offer a body beside the path, and warn | Whoever keeps the path still erases Bob |
| Refuse keys with `/` or dots | The proxy has removed them by then |
| Detect proxies by their headers | nginx adds none by default, and `fetch` is no proxy |
| A query, or base 64 in the path | Safe, but one more encoding to get wrong, and names end up in access logs |
| Remove every path with a variable part | Complete, but it breaks every caller, though most have only constants and numbers there |
| **Bodies for everything, and refuse each path whose purpose is to carry text** | Chosen |

The argument is that a program which puts text in a path now fails for every user, so none is deployed. That covers persons, maps with text anywhere in their keys, and members of families, whose names are often users'.
The whole of such a map is refused in a path too, since that is where `.` and `../ITEM` lead. The valid form of any other key has no slash and is no dot, so nothing rewrites it.

The old `DELETE` gets 400 and not 404, which a caller might take for "already erased". A key in a body must fit its type as JSON: `tess read` tries a word as text too, which would have made `null` the user of that name.

Other paths were searched for the same fault. `/v1` and the admin ports have only numbers, in queries. The box office puts a card's set-up in the provider's path, but only if it is letters, digits, `_` and `-`.

**Tests.** `any_text_is_a_key_or_a_person_in_a_body_and_none_is_in_a_path` and `a_member_is_named_in_a_body_and_a_key_means_the_same_in_both_forms_of_a_call`.

**Cost.** Callers of those three forms must change. A server that passes unchecked input where a number belongs can still be sent elsewhere, which is a known issue.

## The short forms that are left

A second tester sent odd text, properly encoded, where a `u64` key belongs. Through nginx with `proxy_pass http://bridge/`, the keys `/1` and `2/../1` read entry 1, and `../n` read the whole map, each with 200. The keys `.`, `..` and the empty one got 400.
No valid key is changed, so this needs a server that passes on text without parsing it.

Taking the key out of the short form would not end that, since a cell's name or id in a path can be input too. Only removing every short form would, and those are all that version 15's callers have. They stay, and so does the assumption.
The manual now shows the setting with which nginx passes a path on unchanged. With it, each of those six keys gets 400.

## Sealed fields

Anyone can read any cell from the network, so the only secrets that a rewritten read can give are the sealed fields, which the bridge opens. A short form now refuses any read that could have one.

| Other option | Why not |
|---|---|
| Turn the short forms off unless a setting asks for them | It is complete until the setting is made. But it stops every caller that follows the manual, and each would make the setting |
| Refuse a request that has `Forwarded` or is HTTP/1.0 | A proxy need show neither |
| Leave the fields sealed in the answer | A caller could take that for an erasure |

**Test.** `no_path_reads_a_sealed_field`.

**Cost.** Callers that read such items by a path must use `POST /read`.

**What is left.** Public items can still be read in the place of others, and text in the place of a cell or a method can make another call. That is now a known issue, and no assumption. `text_in_the_place_of_a_number_reads_no_whole_map` is expected to fail.
