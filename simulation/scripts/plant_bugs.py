#!/usr/bin/env python3
"""Checks that the tests can fail: plants each bug of planted_bugs.toml in a temporary copy and runs its test.

Needs Python 3.11, Maven, and JAVA_HOME set to JDK 25. Exits with 1 unless every bug is caught.
"""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
TEST_TIMEOUT_SECONDS = 600


def find_source(root, name):
    """Returns the one Java file whose path ends in `name`."""
    (path,) = root.glob(f"*/src/**/{name}.java")
    return path


def plant_bug(root: Path, bug: dict) -> dict[str, str]:
    """Returns the text of each of the bug's files after its substitutions. White space is ignored in a match."""
    texts: dict[str, str] = {}
    for edit in bug.get("edits", [bug]):
        name = edit["file"]
        pattern = r"\s*".join(map(re.escape, re.findall(r"\w+|\S", edit["old"])))
        parts = re.split(pattern, texts.get(name) or find_source(root, name).read_text())
        if len(parts) != 2:
            sys.exit(f"{name} has {len(parts) - 1} matches of {edit['old']!r}; expected 1")
        texts[name] = edit["new"].join(parts)
    return texts


def build_copy(root):
    """Copies the working tree to `root`, compiles it, and returns the class path of the tests."""
    for name in subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=REPOSITORY, text=True).splitlines():
        (root / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(REPOSITORY / name, root / name)
    junit_version = re.search(r"junit-bom</artifactId>\s*<version>(.*?)<", (root / "pom.xml").read_text())[1]
    for arguments in (
        ["-pl", "simulation", "-am", "test-compile", "dependency:build-classpath", "-Dmdep.outputFile=target/class-path"],
        ["-N", "dependency:copy", f"-Dartifact=org.junit.platform:junit-platform-console-standalone:{junit_version}"],
    ):
        subprocess.run(["mvn", "-B", "-q", *arguments], cwd=root, check=True, stdout=sys.stderr)
    entries = [root / "target/dependency/*", *root.glob("*/target/*classes"), (root / "simulation/target/class-path").read_text()]
    return os.pathsep.join(map(str, entries))


def list_seeds(bug: dict) -> list[int]:
    return list(bug.get("seeds", range(1, bug.get("seed_count", 0) + 1)))


def run_test(root, class_path, bug):
    """Runs the test of `bug`, on its seeds if it has any, and returns the first failure, or None if it passes."""
    class_name, method = bug["test"].split("#")
    package = re.search(r"package (.*);", find_source(root, class_name).read_text())[1]
    selectors = [f"--select-method={package}.{class_name}#{method}"]
    command = [Path(os.environ["JAVA_HOME"], "bin/java"), "-ea", "-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
    if seeds := list_seeds(bug):
        command.append("-DsoakSeeds=" + ",".join(map(str, seeds)))
    if "faults" in bug:
        command.append("-DsoakFaults=" + ",".join(bug["faults"]))
    command += ["-cp", class_path, "org.junit.platform.console.ConsoleLauncher", "execute", "--details=summary", "--fail-fast"]
    result = subprocess.run(command + selectors, capture_output=True, text=True, timeout=TEST_TIMEOUT_SECONDS, check=False)
    if result.returncode == 0:
        return None
    failure = re.search(r"=> (.*?)\n +[\w.$/]+\(\w+\.java", result.stdout, re.DOTALL)
    if failure is None:
        sys.exit(f"cannot run {bug['test']}:\n{result.stderr}")
    return " ".join(failure[1].split())[:200]


def run_with_bug(root, class_path, bug):
    """Compiles the bug's files into a directory that shadows the build, and returns the failure of its test, or None."""
    with tempfile.TemporaryDirectory() as directory:
        for name, text in plant_bug(root, bug).items():
            Path(directory, Path(name).name + ".java").write_text(text)
        sources = Path(directory).glob("*.java")
        subprocess.run([Path(os.environ["JAVA_HOME"], "bin/javac"), "-proc:none", "-cp", class_path, "-d", directory, *sources], check=True)
        return run_test(root, directory + os.pathsep + class_path, bug)


def classify_bug(root: Path, class_path: str, bug: dict) -> tuple[str, str | None]:
    """Returns the verdict and its failure. A seed that also fails without the bug is no evidence, so the later seeds run next."""
    seeds = list_seeds(bug)
    while failure := run_with_bug(root, class_path, bug | {"seeds": seeds}):
        failed_seeds = [int(re.search(r"seed (\d+)", failure)[1])] if seeds else []
        control_failure = run_test(root, class_path, bug | {"seeds": failed_seeds})
        if not control_failure:
            return "caught", failure
        seeds = seeds[seeds.index(failed_seeds[0]) + 1 :] if seeds else []
        if not seeds:
            return "FAILS WITHOUT THE BUG", control_failure
        print(f"also fails without the bug: {control_failure}", flush=True)
    return "ESCAPED", None


def main():
    bugs = tomllib.loads(Path(__file__).with_name("planted_bugs.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="BUG", help="the bugs to plant; default: all")
    parser.add_argument("--jobs", type=int, default=4, help="how many tests run at once")
    options = parser.parse_args()
    names = options.names or list(bugs)
    for name in names:
        if name not in bugs:
            parser.error(f"unknown bug {name!r}; the bugs are {', '.join(bugs)}")
        plant_bug(REPOSITORY, bugs[name])
    os.nice(19)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.jobs) as executor:
        root = Path(directory)
        class_path = build_copy(root)

        def check_bug(name):
            bug = bugs[name]
            verdict, failure = classify_bug(root, class_path, bug)
            print(f"{verdict}: {name}, {bug['test']}\n    {failure or ''}", flush=True)
            return verdict == "caught"

        caught_count = sum(executor.map(check_bug, names))
    print(f"{caught_count} of {len(names)} bugs caught")
    return int(caught_count < len(names))


if __name__ == "__main__":
    sys.exit(main())
