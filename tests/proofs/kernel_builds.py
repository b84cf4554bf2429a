"""Builds the kernels. Each runs under kernels/driver.c, and starts by saying what it does."""

import subprocess
from pathlib import Path

FOLDER = Path(__file__).parent / "kernels"
WIDEST = "-O3 -march=native"


def build(kernel, flags, folder):
    program = folder / "kernel"
    compiler = ["gfortran", "-std=legacy", FOLDER / "veclib.f"] if kernel.endswith(".f") else ["gcc"]
    threads = ["-fopenmp"] if kernel.startswith("openmp") else []
    subprocess.run([*compiler, "-w", *flags.split(), *threads, FOLDER / kernel, FOLDER / "driver.c", "-o", program, "-lm"], check=True)
    return program
