# Text that imitates a sender, and settings that do not apply

Models ran the product against other systems' public bug reports and as users. They found five faults of two kinds: text that passes for
someone else, and a command that reports success while the user is still exposed.

## Wrapped rows

A line padded to the terminal's width showed a second heading, because only logical lines had the `|` prefix.

| Option | Result |
| --- | --- |
| Collapse runs of spaces | Rejected on paper: any visible text pads as well |
| Disable the terminal's wrapping while printing | Rejected on paper: it loses text, does not survive a pager, and stays off after a kill |
| Wrap only if stdout is a terminal | Rejected on paper: `history \| less` and a saved log stay open to it |
| Wrap always, by an upper bound of the width | Chosen |

Terminals disagree about emoji and combining marks, so each mark counts one column and each symbol two. Thai and Hindi rows are therefore
shorter than they need be. Counting two columns for every non-ASCII letter would also cover terminals that draw Cyrillic wide, and would halve every
Cyrillic and Arabic row, so that case stays open. So does a window that is narrowed afterwards: no output can be safe at every width.

## Names

Refusing every invisible character refuses Persian, Sinhala and Malayalam names, which need joiners, and refusing mixed scripts refuses
`Олена (BBC)`. So only those that shape no letter are removed, and uniqueness is by the UTS #39 skeleton, in an index. The skeleton also equates `rn` with `m` and `I` with `l`.
A sweep of all code points showed that the first version was not idempotent: NFC turns U+037E into an ASCII semicolon, after which a joiner is dropped.

Renaming stored look-alikes in a migration would change whom a script's `send` addresses. They keep their spelling, and a lookup tries it first.

## `proxy set` beside a running client

| Option | Result |
| --- | --- |
| Fail while another client holds a lock | Rejected on paper: an application could not change the proxy of its own open client, and an edit of `config.toml` would still be ignored |
| A task that polls the options | Rejected on paper: packets leave directly until the next check |
| Each read and write compares the stamp of `config.toml` | Chosen: one `stat` per call, and no window |

Blocks, retirements and publications were already read from the store by running clients.

## Passphrases

The limit is 10^14 guesses by zxcvbn, of the text with and without its separators, because zxcvbn credits each separator with a factor of 10 or more.
Its dictionaries are English, so it overrates phrases of other languages. A passphrase from the environment gets only a warning, because released scripts set one.

## The order in which a recovery code is shown

The first interface stored the code's keys and then returned the code. A closed pipe in between leaves an identity that nobody can ever revoke,
which is worse than one without a code. The commands now print first. If storing then fails, they say to discard the code.
