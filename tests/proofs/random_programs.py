"""Random C programs of FUNCTIONS functions each. Indexes are scaled to pages, so that one lap too many is one wrong page.
Each function runs four times, with an input or two changed, so that kept proofs are judged too."""

FUNCTIONS = 10


def program(r):
    def atom(v):
        return r.choice([*v, *v, *v, f"({r.randint(-3, 9)})", str(r.randint(0, 70)), f"g[{r.randrange(8)}]", r.choice("xyzuc"), "n"])

    def number(v, depth=2):
        if depth == 0 or r.random() < .3:
            return atom(v)
        a, b, k = number(v, depth - 1), number(v, depth - 1), r.choice([1, 2, 3, 4, 7, 16, 63, 64])
        return r.choice([f"({a}+{b})"] * 6 + [f"({a}-{b})"] * 3 + [f"({a}*{k})", f"({a}*{b})", f"({a}/{k})", f"({a}%{k})", f"({a}%m)", f"({a}/m)",
            f"({a}&{k})", f"({a}&~{k})", f"({a}|{k})", f"({a}^{b})", f"({a}>>{k % 5})", f"(int)((unsigned){a}>>{k % 32})", f"(signed char){a}",
            f"(unsigned short){a}", f"({a}<{b}?{a}:{b})", f"({a}>{b})", f"abs({a})", f"w[{a}&63]", f"t[{a}&63]", f"h[{a}&63]", f"(in[{a}&1023]&{k})", f"(-{a})"])

    def test(v):
        a, b = number(v, 1), number(v, 1)
        plain = r.choice([f"{a}{r.choice(['<', '<=', '==', '!=', '>', '>='])}{b}"] * 3 + [f"(unsigned){a}<(unsigned){b}", f"in[{a}&1023]&1",
            f"sin({a})>0.3", f"fl[{a}&3]{r.choice(['<', '==', '>='])}fl[{b}&3]", f"in[{a}&1023]%50==0"])
        return f"({plain}){r.choice(['&&', '||'])}({test(v)})" if r.random() < .2 else plain

    def block(v, depth, f):
        return "{" + "".join(statement(v, depth, f) for _ in range(r.randint(1, 3))) + "}"

    def statement(v, depth, f):
        kind = r.random()
        if depth > 0 and kind < .42:
            i, low, high, step = f"i{len(v)}", r.choice(["0", "1", "-5", *v]), r.choice(["n", "n", "m", "g[0]", "37", "9", *v]), r.choice([1, 1, 1, 2, 3])
            head = r.choice([f"{i}={low};{i}<{high}&&{i}<64;{i}+={step}", f"{i}=n;{i}>={low};{i}-={step}", f"{i}=0;{i}!=n;{i}++", f"{i}=0;{i}<m;{i}++",
                f"{i}=0;{i}<in[1024+({atom(v)}&63)];{i}++"])
            leave = f"if({test(v + [i])}){r.choice(['break', 'continue', 'return'])};" if r.random() < .15 else ""
            return f"for({r.choice(['int', 'int', 'long', 'short'])} {head}){{{leave}{block(v + [i], depth - 1, f)}}}\n"
        if depth > 0 and kind < .56:
            return f"if({test(v)}){block(v, depth - 1, f)}" + (f"else{block(v, depth - 1, f)}" if r.random() < .5 else "")
        line = "+".join([str(r.randint(0, 99)), *(f"{i}*{r.choice([0, 1, 1, 2, -1, 5, 16, -9])}" for i in v)])
        place = r.choice([f"p[({line})*{r.choice([1024, 1024, 1025, 1023, 700, 300])}]"] * 2 + [f"p[({number(v)}&2047)*1024]"])
        slot = f"{r.choice('wt')}[{r.choice(v) + '+5' if v and r.random() < .7 else number(v) + '&63'}]"
        if r.random() < .3:
            slot = f"{r.choice(['w', 't', 'h', 'h', '(in[5]&1?t:h)', '(in[6]&1?h:w)'])}[in[1024+({atom(v)}&63)]]"
        return r.choice([f"{slot}={number(v)};"] * 2 + [f"{place}=1;"] * 5 + [f"{place}+=in[3];", f"{r.choice('xyzuc')}={number(v)};", f"{r.choice('xyzuc')}+={atom(v)};",
            f"g[{r.randrange(8)}]{r.choice(['+=', '='])}{atom(v)};", f"{slot}={number(v)};", f"((char*)g)[{r.randrange(32)}]={atom(v)};",
            f"if(x>-900&&x<900)p[x*1024]=2;", f"memset(&{place},1,({number(v, 1)}&15)*1000);", f"memcpy(w,t+1,({atom(v)}&31)*4);",
            f"if({test(v)}){place}=3;else {place}=in[1];", f"poke(&{place},&{r.choice(['x', 'y', 'g[0]', 'w[2]'])});",
            f"rows[{r.choice(v) + '+5' if v else 3}][{r.randrange(3000)}]=4;", f"p[(w[{r.randrange(64)}]&2047)*1024]=5;"]) + "\n"

    text = """#include <math.h>\n#include <stdlib.h>\n#include <string.h>\n#include <sys/sem.h>\n#include <sys/shm.h>
int g[8], t[80], *h, *in, *rows[80]; float fl[4] = {0, 1.5, -2, NAN};
__attribute__((noinline)) void poke(int* at, int* count) { *at = 7; ++*count; }\n"""
    for f in range(FUNCTIONS):
        text += f"""__attribute__((noinline)) void f{f}(int* p, int n, int m) {{ int x=1,y=n,w[80]; long z=-4; unsigned u=3; unsigned char c=250;
memcpy(w,t,sizeof w); *(volatile int*)p=0; {block([], 3, f)}{block([], 3, f)} p[((x+y+z+u+c+g[1])&2047)*1024]=9; }}\n"""
    text += """int main(void) { int id = shmget(0, 10240 << 12, 0600), *p = shmat(id, 0, 0); shmctl(id, IPC_RMID, 0); in = p; p += 4096 * 1024;
for (int i = 0; i < 1024; i++) in[i] = rand(), in[1024 + i] = rand() % 64;
h = malloc(sizeof t);"""
    for f in range(FUNCTIONS):
        text += f"""for (int round = 0; round < 4; round++) {{ srand({f + 2});
for (int i = 0; i < 80; i++) g[i % 8] = rand() % 60, h[i] = t[i] = rand() % 99, rows[i] = p + (i + (i > {r.randrange(99)}) * 9) * 2048;
g[{r.randrange(8)}] = 9 + round, {r.choice([f'g[{r.randrange(8)}]', f't[{r.randrange(64)}]'])} /= 1 + round / 3;
semop(-1, 0, 0); f{f}(p, 1 + rand() % 63 / (1 + round / {r.choice([3, 9])}), 1 + rand() % 63); }}\n"""
    return text + "semop(-1, 0, 0); }"
