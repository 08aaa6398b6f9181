"""Times NEXMark queries on an Australis cluster and a Flink cluster, alternately. README.md says what each figure includes.

Exits with 1 if a run fails, or if Australis returns another row count in another configuration.
"""

import argparse
import json
import math
import re
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from harness import Cluster
from peers import JAVA, SOURCE_DIRECTORY, Flink, Kafka, ProcessGroup, exchange_line, get_cpu_seconds, resolve_class_path, wait_until
from queries import QUERIES, TABLE_COLUMNS

PARTITION_COUNT = 6
TIMEOUT_SECONDS = 180


def get_child_cpu_seconds():
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


class Benchmark:
    """Configurations: flink, flink-kafka, or INPUT-rN[-pN], where INPUT is kafka or client, r is `replicas` and p is `parallelism`."""

    def __init__(self, stack, directory, arguments):
        self.run_count = 0
        self.kafka = stack.enter_context(Kafka(directory / "kafka"))
        self.kafka.start_broker(resolve_class_path("kafka", arguments.library_directory))
        self.flink = stack.enter_context(Flink(directory / "flink"))
        self.flink.start_cluster(resolve_class_path("flink", arguments.library_directory), 2, 3, PARTITION_COUNT)
        self.cluster = stack.enter_context(Cluster(directory / "cluster", 2, arguments.heap))
        self.node_ids = self.cluster.get_process_ids()
        node_arguments = Path(f"/proc/{self.node_ids[0]}/cmdline").read_text().split("\0")
        class_path = node_arguments[node_arguments.index("-cp") + 1]
        command = [JAVA, "-Xmx2400m", "-Xmn256m", "-XX:+UseSerialGC", "--enable-native-access=ALL-UNNAMED", "-cp", class_path, SOURCE_DIRECTORY / "BatchSender.java"]
        group = stack.enter_context(ProcessGroup(directory / "sender"))
        self.sender = group.start_process([*command, self.cluster.directory, arguments.input_directory], True)
        self.row_counts = {}
        for table in TABLE_COLUMNS:
            path = Path(arguments.input_directory, f"{table}.jsonl")
            self.kafka.load_topic(table, PARTITION_COUNT, path)
            with open(path, "rb") as lines:
                self.row_counts[table] = sum(1 for _ in lines)

    def run_flink(self, query, configuration):
        self.run_count += 1
        sink = "'connector' = 'blackhole'"
        if configuration == "flink-kafka":
            self.kafka.load_topic(f"results_{self.run_count}", PARTITION_COUNT, "/dev/null")
            sink = f"'connector' = 'kafka', 'topic' = 'results_{self.run_count}', 'properties.bootstrap.servers' = '{self.kafka.address}', 'format' = 'json'"
        statements = [
            f"CREATE TABLE {table} ({TABLE_COLUMNS[table]}, WATERMARK FOR `dateTime` AS `dateTime` - INTERVAL '1' SECOND) WITH ("
            f"'connector' = 'kafka', 'topic' = '{table}', 'properties.bootstrap.servers' = '{self.kafka.address}', 'format' = 'json', "
            "'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset')"
            for table in query.tables
        ]
        statements.append(f"CREATE TABLE results WITH ({sink}) AS {query.equivalent or query.direct}")
        process_ids = [process.pid for process in (self.flink.coordinator, *self.flink.workers)]
        engine_start, broker_start = get_cpu_seconds(process_ids), get_cpu_seconds([self.kafka.broker.pid])
        job_id = self.flink.submit_script(";".join(statements))
        wait_until(lambda: self.flink.get_json(f"/jobs/{job_id}/status")["status"] in ("FINISHED", "FAILED"), TIMEOUT_SECONDS, 0.25)
        result = {"engine_cpu": get_cpu_seconds(process_ids) - engine_start, "sender_cpu": 0}
        result["broker_cpu"] = get_cpu_seconds([self.kafka.broker.pid]) - broker_start
        job = self.flink.get_json(f"/jobs/{job_id}")
        if job["state"] != "FINISHED":
            raise RuntimeError(json.dumps(self.flink.get_json(f"/jobs/{job_id}/exceptions"))[:1500])
        checkpoint_count = self.flink.get_json(f"/jobs/{job_id}/checkpoints")["counts"]["completed"]
        return {**result, "seconds": job["duration"] / 1000, "checkpoint_count": checkpoint_count}

    def has_query_ended(self, name):
        status = json.load(self.cluster.open_request(f"/v1/queries/{name}/status"))["queries"][0]
        for fragment in status["fragments"]:
            if fragment.get("failure"):
                raise RuntimeError(fragment["failure"])
        return status["ended"] and all(fragment["ended"] for fragment in status["fragments"])

    def send_topics(self, query, suffix):
        options = ["--brokers", self.kafka.address, "--exit-at-end", "--close"]
        commands = [self.cluster.build_command("ingest", table + suffix, "--topic", table, "--group", table + suffix, *options) for table in query.tables]
        for process in [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) for command in commands]:
            message = process.communicate(timeout=TIMEOUT_SECONDS)[1]
            if process.returncode != 0:
                raise RuntimeError(message)

    def run_australis(self, query, configuration):
        input_kind, replica_count, parallelism = re.fullmatch(r"(kafka|client)-r(\d)(?:-p(\d))?", configuration).groups("1")
        self.run_count += 1
        suffix, name = f"_{self.run_count}", f"results_{self.run_count}"
        for table in query.tables:
            # A table that has a stream cannot be dropped, so only the retention frees its disk space.
            self.cluster.execute_sql(
                f"CREATE TABLE {table}{suffix} ({TABLE_COLUMNS[table]}) WITH (time_column = 'dateTime', retention = '1s');"
                f"CREATE STREAM 'events' INTO {table}{suffix} WITH (region = 'r01')"
            )
        sql = re.sub(r"\b(FROM|JOIN|TABLE) (bid|auction|person)\b", rf"\1 \2{suffix}", query.equivalent or query.restricted or query.direct)
        self.cluster.execute_sql(query.format_statement(name, sql, [f"replicas = {replica_count}", f"parallelism = {parallelism}"]))
        try:
            exchange_line(self.sender, f"load {suffix} {' '.join(query.tables)}")
            meters = {
                "engine_cpu": lambda: get_cpu_seconds(self.node_ids),
                "sender_cpu": lambda: get_child_cpu_seconds() + get_cpu_seconds([self.sender.pid]),
                "broker_cpu": lambda: get_cpu_seconds([self.kafka.broker.pid]),
                "seconds": time.monotonic,
            }
            starts = {key: read_meter() for key, read_meter in meters.items()}
            if input_kind == "kafka":
                self.send_topics(query, suffix)
            elif exchange_line(self.sender, f"send {suffix} {' '.join(query.tables)}") != "done":
                raise RuntimeError("BatchSender has exited")
            ingest_seconds = time.monotonic() - starts["seconds"]
            wait_until(lambda: self.has_query_ended(name), TIMEOUT_SECONDS)
            result = {key: read_meter() - starts[key] for key, read_meter in meters.items()}
            row_count = self.cluster.execute_sql(f"SELECT COUNT(*) FROM {name}")["results"][0]["rows"][0][0]
            return {**result, "ingest_seconds": ingest_seconds, "result_row_count": row_count}
        finally:
            self.cluster.execute_sql(f"DROP QUERY {name} PURGE")

    def run_trial(self, name, configuration):
        query = QUERIES[name]
        try:
            result = self.run_flink(query, configuration) if configuration.startswith("flink") else self.run_australis(query, configuration)
        except (RuntimeError, TimeoutError) as error:
            result = {"error": str(error)}
        return {"query": name, "configuration": configuration, "event_count": sum(self.row_counts[table] for table in query.tables), **result}


def print_summary(trials):
    """Prints medians. A ratio above 1 favours Australis. The baseline is flink-kafka if that has run before, or else flink."""
    medians, ratios = {}, {}
    for key in dict.fromkeys((trial["query"], trial["configuration"]) for trial in trials if "error" not in trial):
        runs = [trial for trial in trials if (trial["query"], trial["configuration"]) == key and "error" not in trial]
        rates = [run["event_count"] / run["seconds"] / 1000 for run in runs]
        costs = {part: statistics.median(run[f"{part}_cpu"] / run["event_count"] * 1e6 for run in runs) for part in ("engine", "sender", "broker")}
        medians[key] = statistics.median(rates), sum(costs.values())
        line = f"{key[0]:4} {key[1]:13} {len(runs)} runs {medians[key][0]:6.0f}k events/s ({min(rates):.0f}-{max(rates):.0f}) "
        line += f"{medians[key][1]:5.2f} CPU-s per million (" + ", ".join(f"{part} {cost:.2f}" for part, cost in costs.items()) + ")"
        if not key[1].startswith("flink") and (baseline := medians.get((key[0], "flink-kafka")) or medians.get((key[0], "flink"))):
            ratios.setdefault(key[1], []).append((medians[key][0] / baseline[0], baseline[1] / medians[key][1]))
            line += " rate ratio {:.2f}, CPU ratio {:.2f}".format(*ratios[key[1]][-1])
        print(line)
    for configuration, pairs in ratios.items():
        rate_ratio, cpu_ratio = (math.prod(values) ** (1 / len(pairs)) for values in zip(*pairs))
        print(f"{configuration}: {rate_ratio:.2f} times Flink's rate and {cpu_ratio:.2f} times its events per CPU-second, over {len(pairs)} queries")


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_directory", help="the output of generate_input.py")
    parser.add_argument("--queries", default="q0,q2,q5,q7,q8,q10,q11,q21")
    parser.add_argument("--configurations", default="flink,kafka-r2,client-r2,client-r1", help=Benchmark.__doc__)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--heap", default="3g", help="of each Australis node")
    parser.add_argument("--library-directory", default=".build/nexmark")
    return parser


def main():
    arguments = create_parser().parse_args()
    configurations, trials = arguments.configurations.split(","), []
    for _ in range(arguments.runs):
        with tempfile.TemporaryDirectory() as directory, ExitStack() as stack:
            benchmark = Benchmark(stack, Path(directory), arguments)
            for name in ("q0", "q5"):
                for configuration in ("flink", "client-r2"):
                    benchmark.run_trial(name, configuration)  # JIT warm-up.
            for name in arguments.queries.split(","):
                for configuration in configurations:
                    trials.append(benchmark.run_trial(name, configuration))
                    print(json.dumps(trials[-1]), flush=True)
    print_summary(trials)
    row_counts = {(trial["query"], trial["result_row_count"]) for trial in trials if "result_row_count" in trial}
    return int(any("error" in trial for trial in trials) or len(row_counts) != len(dict(row_counts)))


if __name__ == "__main__":
    sys.exit(main())
