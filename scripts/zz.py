"""Experiment: runs the next variant of the arguments, and prints its timeline."""
import glob, os, re, statistics, subprocess, sys, datetime
counter = "../zz.count"
index = int(open(counter).read()) if os.path.exists(counter) else 0
open(counter, "w").write(str(index + 1))
words = sys.argv[1 + index % (len(sys.argv) - 1)].split()
env = dict(os.environ, Z15="1", **dict(w.split("=") for w in words if "=" in w))
out = f"../zz{index}"
binary = os.environ.get("BIN", "../start/target/release") + "/curlew-harness"
result = subprocess.run([binary, "matrix", *[w for w in words if "=" not in w], "--warm-up-s", "2", "--output-directory", out], env=env, capture_output=True, text=True)
log = "".join(open(f).read() for f in glob.glob(out + "/*.log"))
origin = float(re.search(r"^XX (.*)", log, re.M)[1])
rows = [l[3:] for l in log.splitlines() if l.startswith("ZZ")]
bins, events = {}, {}
for f in glob.glob(out + "/*logs/*"):
    for l in open(f):
        if m := re.match(r"YY (\d+) rate=(\d+) .* adm=(\d+) .* age=Some\((\d+)\) cong=(\w)", l):
            t = (int(m[1]) / 1000 - origin % 1000 + 500) % 1000 - 500
            bins.setdefault(int(t // 0.2), []).append((int(m[2]), int(m[3]), int(m[4]), m[5] == "t"))
        elif m := re.match(r"(\S+)Z +\w+ \S+ (.{12}).*?(term=\d+|$)", l):
            t = datetime.datetime.fromisoformat(m[1] + "+00:00").timestamp() - origin
            if 0 < t < 5:
                events.setdefault(m[2] + m[3], []).append(t)
print(rows[0][:40])
first = 8 if 'kill-all' in words else 0
for k, row in list(enumerate(rows[3:]))[first:first + 22]:
    b = bins.get(k)
    extra = f"|{min(x[0] for x in b)//1000},{int(statistics.median(x[0] for x in b))//1000} {int(statistics.median(x[2] for x in b))//100}{'c' * any(x[3] for x in b)}" if b else ""
    print(row + extra)
print(";".join(f"{k}:{len(v)}@{statistics.median(v):.1f}" for k, v in events.items())[:240])
row = next(l for l in result.stderr.splitlines() if " s | " in l)
print(" ".join(words), re.sub(r"\(.*?\)|\*|_ms|_p99| ", "", row)[:260])
