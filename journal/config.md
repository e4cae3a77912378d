# Reading other people's Nebula files

## The problem

An operator swaps the binary and keeps the file. Two aims pull apart. A file that starts any Nebula from 1.6.1 to 1.11.1 must
start Laneway. But Nebula passes over many mistakes in silence, and some are dangerous: `blocklist: <hash>`, with no brackets,
revokes nobody.

## The rule we settled on

1. If some Nebula starts with the mistake, warn and never fail.
2. If the meaning is plain, obey it, and say that Nebula would not, since half the fleet may share the template.
3. If it is not plain, do what Nebula does. In a firewall rule, never admit more than Nebula would on a guess.

In the code, rule 1 is one flag on a value, `overlooked`, which turns errors beneath it into warnings. That covers a case that is
easy to miss: `lighthouse.hosts: 10.0.0.1` is read as a list, which may then fail a later check that Nebula never reached.

## Options

| Option | Why not |
|---|---|
| Decode into a tagged struct, with `KnownFields` | Not built. It fails on unknown and repeated keys, which Nebula up to 1.9 accepts, and a merge of several files loses the file and line |
| Look values up by string where they are used | Not built. Nothing can then list the keys, so no suggestions, no reload report and no check of the manual |
| **A tree with positions, and one table of key, field and parser** | Chosen. Loading, suggestions, the reload diff, the dump and the manual's test all read that table |

## The hard cases

**`false` in a later file.** Nebula's merge keeps the earlier value when the later one is `false`, `0` or `""`. We confirmed it with
`-test` on 1.6.1, 1.9.5, 1.10.3 and 1.11.1. It looks like a case for rule 2, but `conf.d/role.yml` sorts before `config.yml`. A
lighthouse whose `config.yml` is the stock sample, with `am_lighthouse: false`, works under Nebula only because of this quirk. So we
keep it and warn. Laneway's own keys have no such past, and `lanes.count: 0` in a later file does turn lanes off.

**A blank `host:` in a rule.** Everywhere else an empty key is unset. In a rule, unset means "anyone", so a template variable that
came out empty beside a `ca_name` would open the port to the whole CA. Such a field matches nothing instead.

**A duration with no unit.** `try_interval: 100` surely means milliseconds and `tcp_timeout: 720` surely seconds, so no one rule fits.
It warns and keeps the default. The reverse, `interval: 60s` for a count of seconds, has one meaning and is obeyed.

## What the real binaries corrected

`TestWhatNebulaAcceptsLoads` runs odd files through each release's `-test`, and requires that whatever one accepts loads here. Its first run
found three wrong guesses among 37 files:

- `host: [a, b]` and `ca_name: [a, b]` were errors here, but Nebula starts with them. They now warn and match nothing.
- We had code to read an unquoted `host: [::]` as a one-item list. It is a YAML syntax error in every release, so the code went and the
  error gained a hint.

The sample files of 1.9.5, 1.10.3 and 1.11.1 load with no warning. We also loaded 63 generated variants of two of our files (line ends,
encodings, quoted numbers, case, stray characters). None was misread in silence. Twelve were refused or warned of: tabs, a Markdown fence,
a no-break space, an empty file, and two kinds of misspelt value.

## Hostile sizes

Single runs, on a busy 32-core VM:

| File | Result | Time |
|---|---|---|
| 30 levels of aliases, 9 wide | refused | 0.06 s |
| 2 million `[` | refused | 0.03 s |
| A 4 MB list of 2 million items | refused, after the YAML parser took 413 MB | 1.2 s |
| 50,000 blocklist entries | loads | 0.26 s |
| 40,000 rules | loads | 0.49 s |
| 100,000 interface patterns like `a{1000}` | loaded, and is now refused above 256 patterns | 10.4 s |

The parser's memory is about 100 times the file in the worst case, which is why the limit is 4 MiB. The first fuzz run did 8
executions in 40 s, apparently spent minimising the large seeds. With `-fuzzminimizetime 10x` it did 967,500 in 60 s and found nothing.

## `init`

The aim was two hosts talking within five commands. A CA, two signatures, two configs, the copying and two starts make at least eight. So
`init` takes all the names at once and writes one self-contained file per host: init, copy, start, start, ping. The cost is that keys are
made away from their hosts, and `cert keygen` remains for those who mind. Certificates are backdated by five minutes, because the second host
starts seconds after signing and its clock may be behind.

## Rule 1 gives way where a mistake admits more

An operator revoked a host with a fingerprint that was a digit short. `-test` said "valid", with a warning that no script reads, and the
host stayed in. Rule 1 had been applied to every key alike, which was the wrong guess: it is right only for keys that fail safe. A lost
firewall rule admits nobody, but a lost blocklist entry, allow list or *field of* a rule admits more. Going through the table of keys with
that one question gave about 50 mistakes (`TestMistakesThatAdmitMoreAreRefused`, `TestADirectoryLosesNoRestriction`), which loaded before.

| Option | Why not |
|---|---|
| Make every warning an error | Stops hosts for a misspelt `punchy` key. It is there for those who want it, as `-strict` |
| A check at each place that drops text: unknown key, repeated key, second document, dotted key, merge, wrong type | Six checks, and the seventh place is missed |
| **Note every word that is written under something like a restricting list, and require after loading that it is in that list** | Chosen. One check, whichever way the word was lost |

The cost is that some files which start Nebula no longer start Laneway. The likeliest is `host: any` beside `group: admin`, which reads as
"admins" and admits everybody. We refuse it rather than guess, since either guess would change what some fleet does. A checksum that a
deployment tool leaves under an unknown key looks like a fingerprint, so bare hex counts only under `pki`.

Of 30 generated variants of a file with a blocklist (line ends, encodings, case, stray characters), none was misread. Six were refused
with their cause: tabs, a Markdown fence, a no-break space, an empty file, and two misspelt values.
